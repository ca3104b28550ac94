//! The cluster's own certificate authority, and the credentials that it issues.
//!
//! A certificate's only name is its role. Hosts are not named, so a store can move to any address.

use crate::Access;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PublicKeyData};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::roles::{Credential, Role};

fn host_name(role: Role) -> String {
    format!("{role}.tablestack")
}

pub(crate) fn server_name(role: Role) -> ServerName<'static> {
    host_name(role).try_into().expect("a role is named like a host")
}

/// What a certificate says, which counts once its signature has been verified.
///
/// The number comes from the key alone. A holder can alter the signature's bytes and leave it valid, so
/// a hash of the whole certificate would let a revoked one back in.
pub(crate) fn credential_in(certificate: &CertificateDer<'_>) -> Option<Credential> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    let names = |role: &Role| rustls::client::verify_server_name(&parsed, &server_name(*role)).is_ok();
    let hash = blake3::hash(&parsed.subject_public_key_info());
    let number = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
    Some(Credential { role: Role::ALL.into_iter().find(names)?, number })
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
        let mut parameters = CertificateParams::new([host_name(role)])?;
        parameters.distinguished_name.push(DnType::CommonName, host_name(role));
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
