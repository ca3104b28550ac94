//! Encrypting and decrypting [private content](tablestack_protocol::encrypted).
//!
//! The cipher is AES-128 in counter mode (NIST SP 800-38A), with a block's number as its nonce. It keeps sizes as they
//! are, and the same operation undoes it. There is no tag: a stored block never changes, and its checksum finds damage.

use crate::Client;
use crate::content::Blob;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::{ContentKey, Encrypted};

impl Client {
    pub fn new_content_key(&self) -> ContentKey {
        ContentKey(self.secret().to_le_bytes())
    }
}

/// Adds `len` private bytes to a blob. `fill` writes their plain text in place.
pub fn add_encrypted(
    blob: &mut Blob,
    key: ContentKey,
    len: usize,
    fill: impl FnOnce(&mut [u8]),
) -> Box<Encrypted<NewContent>> {
    let fill_and_encrypt = |room: &mut [u8]| {
        fill(room);
        apply_in_place(key, 0, room);
    };
    Encrypted::new(blob.add_with(len, fill_and_encrypt), key)
}

/// Encrypts or decrypts small content, which is one block.
pub fn apply(key: ContentKey, bytes: Bytes) -> Bytes {
    apply_to_block(key, 0, bytes)
}

/// Encrypts or decrypts all the blocks of some content, which come in order.
pub fn apply_to_blocks<E>(
    key: ContentKey,
    blocks: impl Stream<Item = Result<Bytes, E>>,
) -> impl Stream<Item = Result<Bytes, E>> {
    blocks.enumerate().map(move |(block, bytes)| Ok(apply_to_block(key, block as u64, bytes?)))
}

fn apply_to_block(key: ContentKey, block: u64, bytes: Bytes) -> Bytes {
    let mut bytes = Vec::from(bytes);
    apply_in_place(key, block, &mut bytes);
    bytes.into()
}

/// `ring` offers counter mode only as GCM, which is that mode and a tag.
fn apply_in_place(key: ContentKey, block: u64, bytes: &mut [u8]) {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.0).expect("a key has 128 bits"));
    let mut nonce = [0; NONCE_LEN];
    nonce[..size_of::<u64>()].copy_from_slice(&block.to_le_bytes());
    let sealed = key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), bytes);
    let _tag = sealed.expect("a block is far below GCM's limit of 64 GiB");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Test case 2 of McGrew and Viega, "The Galois/Counter Mode of Operation", 2005.
    #[test]
    fn it_gives_the_published_cipher_text_and_undoes_itself() {
        let (key, plain) = (ContentKey([0; 16]), Bytes::from_static(&[0; 16]));
        let encrypted = apply(key, plain.clone());
        assert_eq!(encrypted[..], 0x0388dace_60b6a392_f328c2b9_71b2fe78_u128.to_be_bytes());
        assert_eq!(apply(key, encrypted), plain);
    }
}
