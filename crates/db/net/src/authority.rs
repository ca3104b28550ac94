//! The cluster's own certificate authority, and the credentials that it issues.

use crate::Access;
use crate::certificate::host_name;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PublicKeyData};
use serde::{Deserialize, Serialize};
use tablestack_wire::ids::stable_hash;
use tablestack_wire::roles::Role;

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

    /// Tells this cluster from all others.
    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    pub fn issue(&self, role: Role, stores: Vec<String>) -> Result<Access, rcgen::Error> {
        let issuer = Issuer::new(Self::parameters(&self.cluster), KeyPair::from_pem(&self.key)?);
        let key = generate_key()?;
        let mut parameters = CertificateParams::new([host_name(role)])?;
        parameters.distinguished_name.push(DnType::CommonName, host_name(role));
        Ok(Access {
            cluster: self.cluster.clone(),
            stores,
            authority: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
            file: None,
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
