//! File names can name a patient, so the directory gets them only encrypted.
//!
//! The [keys](super::name_keys) outlast `data_dir`. So a node that has lost its disk can still read
//! the names, and tell its operator which files to deposit again.
//!
//! A name is the one part of a record that can be amended. So it also carries the digest of the
//! entries for a deposit that was recorded without one, after a zero byte. The deposit's context
//! follows it, encrypted by itself, since any of the lab's nodes may correct that.

use context::DepositContext;
use directory::{ContextVersion, DepositPage, RecordedDeposit, SealedName};
use library::Digest;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use spectra::ShortDigest;

use super::name_keys::{NameKey, NameKeys};
use crate::machine::{NamesPage, ToSeal, VersionedContext};

/// A name is padded with zeros to a multiple of this, to hide its length.
const PADDING: usize = 32;
const CONTEXT_PADDING: usize = 128;

/// Encrypts and decrypts the names and the contexts of deposits.
pub struct EncryptedNames {
    pub keys: NameKeys,
}

impl EncryptedNames {
    pub fn open_page(&self, page: DepositPage) -> NamesPage {
        let contexts = page.deposits.iter().filter_map(|it| self.open_context(it)).collect();
        NamesPage { contexts, page }
    }

    /// The record with the name that the directory must be given, if there is one. The directory
    /// keeps its own context where that name has none.
    pub fn seal_record(
        &self,
        ToSeal { record, context, lost }: ToSeal,
        name_of: impl Fn(&Digest) -> Option<String>,
    ) -> Option<RecordedDeposit> {
        let plain = self.decrypt(&record).is_none().then(|| name_of(&record.digest)).flatten();
        let name = plain.map_or(record.name, |plain| self.seal(&record.digest, &plain));
        let name = match context {
            Some(context) => self.with_context(&name, &context),
            None => SealedName::of_parts(name.parts().0, lost.map(|version| (version, &[][..]))),
        };
        (!name.0.is_empty()).then_some(RecordedDeposit { name, ..record })
    }

    pub fn seal(&self, digest: &Digest, name: &str) -> SealedName {
        SealedName(self.encrypt(name, PADDING, digest))
    }

    /// The same name, with this context.
    pub fn with_context(&self, name: &SealedName, context: &VersionedContext) -> SealedName {
        let VersionedContext { digest, version, context } = context;
        let sealed = self.encrypt(context.encoded(), CONTEXT_PADDING, &subject(digest, *version));
        SealedName::of_parts(name.parts().0, Some((*version, &sealed)))
    }

    pub fn open_context(&self, record: &RecordedDeposit) -> Option<VersionedContext> {
        let (digest, (version, sealed)) = (record.digest, record.name.parts().1?);
        let text = self.decrypt_part(sealed, &subject(&digest, version))?;
        Some(VersionedContext { digest, version, context: DepositContext::decode(&text).ok()? })
    }

    fn encrypt(&self, text: &str, padding: usize, subject: &[u8]) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut bytes = text.as_bytes().to_vec();
        bytes.resize(text.len().next_multiple_of(padding), 0);
        cipher(&self.keys.own)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(subject),
                &mut bytes,
            )
            .expect("a name is short");
        [&nonce[..], &bytes].concat()
    }

    pub fn seal_with_entries(
        &self,
        digest: &Digest,
        name: &str,
        entries: ShortDigest,
    ) -> SealedName {
        self.seal(digest, &format!("{name}\0{}", library::hex(&entries)))
    }

    pub fn open(&self, record: &RecordedDeposit) -> Option<String> {
        Some(self.decrypt(record)?.split('\0').next()?.to_owned())
    }

    pub fn noted_entries(&self, record: &RecordedDeposit) -> Option<ShortDigest> {
        library::short_from_hex(self.decrypt(record)?.split_once('\0')?.1)
    }

    fn decrypt(&self, record: &RecordedDeposit) -> Option<String> {
        self.decrypt_part(record.name.parts().0, &record.digest)
    }

    fn decrypt_part(&self, part: &[u8], subject: &[u8]) -> Option<String> {
        let (nonce, sealed) = part.split_first_chunk()?;
        let open_with = |key: &NameKey| {
            let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
            let name = cipher(key).open_in_place(nonce, Aad::from(subject), &mut bytes).ok()?;
            Some(String::from_utf8_lossy(name).trim_end_matches('\0').to_owned())
        };
        self.keys.find_map(open_with)
    }
}

/// What an encrypted context is bound to, so that it cannot pass for another deposit's or a later one.
fn subject(digest: &Digest, version: ContextVersion) -> Vec<u8> {
    [&digest[..], &version.counter.to_le_bytes(), &version.author.to_le_bytes()].concat()
}

fn cipher(key: &NameKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use directory::{MAX_DEPOSIT_NAME, MAX_SEALED_NAME};

    use super::*;

    fn of_node(private_key: &str) -> EncryptedNames {
        EncryptedNames { keys: NameKeys::in_memory(private_key) }
    }

    #[test]
    fn the_longest_context_fits_and_leaves_the_name_readable() {
        let (node, digest, long) = (of_node("key"), [1; 32], "x".repeat(120));
        let text = format!("{long}\t{long}\t{long}\t{long}\t\t{}", &long[..27]);
        let (version, context) =
            (ContextVersion::default(), DepositContext::decode(&text).unwrap());
        let context = VersionedContext { digest, version, context };
        let name = node.with_context(&node.seal(&digest, "run"), &context);
        assert_eq!(name.parts().1.unwrap().1.len(), directory::MAX_SEALED_CONTEXT);
        let record =
            RecordedDeposit { number: 1, digest, name, reading: directory::Reading::of(1) };
        assert_eq!(
            node.open(&record).zip(node.open_context(&record)),
            Some(("run".into(), context))
        );
        assert_eq!(of_node("other").open_context(&record), None);
    }

    #[test]
    fn only_the_node_and_its_peers_read_a_name_and_only_for_its_own_deposit() {
        let (node, peer, digest) = (of_node("one\nkey\n"), of_node("other"), [1; 32]);
        let longest = "é".repeat(MAX_DEPOSIT_NAME / 2) + "x";
        let name = node.seal_with_entries(&digest, &longest, [0; 16]);
        assert!(name.0.len() <= MAX_SEALED_NAME);
        let record =
            RecordedDeposit { number: 1, digest, name, reading: directory::Reading::of(1) };
        assert_eq!(of_node("one\r\nkey").open(&record), Some(longest.clone()));
        assert_eq!(peer.open(&record), None);
        peer.keys.add(&[node.keys.own]);
        assert_eq!(peer.open(&record), Some(longest));
        assert_eq!(peer.noted_entries(&record), Some([0; 16]));
        assert_eq!(node.open(&RecordedDeposit { digest: [2; 32], ..record }), None);
    }
}
