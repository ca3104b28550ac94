//! What a certificate says. Its only name is its role. Hosts are not named, so a store can move to any address.

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tablestack_wire::roles::{Credential, Role};

pub(crate) fn host_name(role: Role) -> String {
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
