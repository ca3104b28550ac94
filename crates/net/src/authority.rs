//! The cluster's own certificate authority, and the roles that it certifies.
//!
//! A certificate's only name is its role. Hosts are not named, so a store can move to any address.

use crate::Access;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PublicKeyData};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use tablestack_protocol::ids::stable_hash;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Serves clients, and takes part in Raft.
    Store,
    /// Makes any request that a client or worker can.
    Admin,
}

impl Role {
    const ALL: [Role; 2] = [Role::Store, Role::Admin];

    fn name(self) -> &'static str {
        match self {
            Role::Store => "store.tablestack",
            Role::Admin => "admin.tablestack",
        }
    }

    pub(crate) fn server_name(self) -> ServerName<'static> {
        self.name().try_into().expect("a role is named like a host")
    }

    /// The role in a certificate whose signature has been verified.
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Role> {
        let parsed = ParsedCertificate::try_from(certificate).ok()?;
        let names = |role: &Role| rustls::client::verify_server_name(&parsed, &role.server_name()).is_ok();
        Role::ALL.into_iter().find(names)
    }
}

/// Whoever holds this can issue credentials. No running node needs it.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    cluster: String,
    certificate: String,
    key: String,
}

impl Authority {
    /// Makes the authority of a new cluster.
    pub fn generate() -> Result<Authority, rcgen::Error> {
        let key = generate_key()?;
        let cluster = format!("{:016x}", stable_hash(&format!("{:?}", key.der_bytes())));
        let certificate = Self::parameters(&cluster).self_signed(&key)?.pem();
        Ok(Authority { cluster, certificate, key: key.serialize_pem() })
    }

    pub fn issue(&self, role: Role, stores: Vec<String>) -> Result<Access, rcgen::Error> {
        let issuer = Issuer::new(Self::parameters(&self.cluster), KeyPair::from_pem(&self.key)?);
        let key = generate_key()?;
        let mut parameters = CertificateParams::new([role.name().to_string()])?;
        parameters.distinguished_name.push(DnType::CommonName, role.name());
        Ok(Access {
            cluster: self.cluster.clone(),
            stores,
            authority: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }

    fn parameters(cluster: &str) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("Tablestack cluster {cluster}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters
    }
}

/// P-256 has code of its own in `ring`. The default, P-384, makes a handshake several times dearer.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
