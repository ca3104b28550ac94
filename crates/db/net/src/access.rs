//! The access file: all that a process needs to find a cluster and be let in.

use crate::certificate::credential_in;
use crate::{Credential, private};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{self, Path, PathBuf};
use std::{fmt, io};

#[derive(Clone, Serialize, Deserialize)]
pub struct Access {
    /// Tells this cluster from all others.
    pub cluster: String,
    /// The `host:port` of some stores. Any one of them knows the rest.
    pub stores: Vec<String>,
    /// The ids of the stores' credentials that had been revoked when it was issued. Nobody who shows one is taken for a store.
    #[serde(default)]
    pub revoked: BTreeSet<String>,
    pub(crate) authority: String,
    pub(crate) certificate: String,
    pub(crate) key: String,
    /// Where it was read from. An operator keeps the list of stores there current.
    #[serde(skip)]
    pub(crate) file: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    #[error("cannot read the access file {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path} is not an access file ({why}); `tablestack up` and `tablestack init` write one")]
    Malformed { path: PathBuf, why: String },
    #[error("the credentials in the access file are damaged ({0}); get a fresh copy")]
    Damaged(String),
}

impl Access {
    pub fn load(path: &Path) -> Result<Access, AccessError> {
        let text = tablestack_text::read(path)
            .map_err(|cause| AccessError::Unreadable { path: path.into(), cause })?;
        let malformed = |why: &str| AccessError::Malformed { path: path.into(), why: why.into() };
        // The parser's full report quotes the file, and so might quote the key.
        let access: Access = toml::from_str(&text).map_err(|error| malformed(error.message()))?;
        if access.stores.is_empty() {
            return Err(malformed("it names no store"));
        }
        Ok(Access { file: path::absolute(path).ok(), ..access })
    }

    /// The stores that have been added to its file since that was read.
    pub fn newly_listed(&self) -> Vec<String> {
        let now = self.file.as_ref().and_then(|file| Access::load(file).ok());
        let stores = now.filter(|now| now.cluster == self.cluster).map(|now| now.stores).unwrap_or_default();
        stores.into_iter().filter(|store| !self.stores.contains(store)).collect()
    }

    /// What a program such as Prometheus needs to know a store. It is no secret.
    pub fn authority_pem(&self) -> &str {
        &self.authority
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate
    }

    /// Who its holder is.
    pub fn credential(&self) -> Result<Credential, AccessError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok();
        let credential = certificate.as_ref().and_then(credential_in);
        credential.ok_or_else(|| AccessError::Damaged("the certificate names no role".into()))
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        let fields = toml::to_string(self).map_err(io::Error::other)?;
        let credential = self.credential().map_err(io::Error::other)?;
        let text = format!(
            "# Whoever holds this file can use the cluster as {credential}. Keep it secret.\n{fields}"
        );
        private::write(path, text.as_bytes())
    }
}

impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Access");
        fields.field("cluster", &self.cluster).field("stores", &self.stores).finish_non_exhaustive()
    }
}
