//! The cluster's own certificate authority, and the credentials that it issues.

use crate::Access;
use crate::certificate::host_name;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, GeneralSubtree, IsCa, Issuer, KeyPair, NameConstraints,
    PublicKeyData, SignatureAlgorithm,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::ParsedCertificate;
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
            revoked: Default::default(),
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

impl Access {
    /// A certificate with the authority's name and key that vouches only for stores. It is for programs that cannot be told
    /// which name to expect, and would take any credential for a store's. They do not check a trusted root's own signature.
    pub fn authority_of_stores_pem(&self) -> Result<String, rcgen::Error> {
        let key = PublicKey::in_certificate(&self.authority).ok_or(rcgen::Error::CouldNotParseCertificate)?;
        let mut parameters = Authority::parameters(&self.cluster);
        parameters.name_constraints = Some(NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName(host_name(Role::Store))],
            excluded_subtrees: Vec::new(),
        });
        let signer = Issuer::new(Authority::parameters(&self.cluster), generate_key()?);
        Ok(parameters.signed_by(&key, &signer)?.pem())
    }
}

/// A point of P-256, with which a certificate's description of such a key ends.
struct PublicKey([u8; 65]);

impl PublicKey {
    fn in_certificate(pem: &str) -> Option<PublicKey> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
        let description = ParsedCertificate::try_from(&certificate).ok()?.subject_public_key_info();
        description.last_chunk().copied().map(PublicKey)
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

/// P-256 has code of its own in `ring`. The default, P-384, makes a handshake several times dearer.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
