//! File names can name a patient, so the directory gets them only encrypted.
//!
//! The key comes from the node's private key, which lies outside `data_dir`. So a node that has lost
//! its disk can still read the names, and tell its operator which files to deposit again. The nodes
//! of one lab tell each other these keys, and keep each other's only in memory.
//!
//! A name is the one part of a record that can be amended. So it also carries the digest of the
//! entries for a deposit that was recorded without one, after a zero byte. The deposit's context
//! follows it, encrypted by itself, since any of the lab's nodes may correct that.

use std::sync::Mutex;

use context::DepositContext;
use directory::{ContextVersion, DepositPage, RecordedDeposit, SealedName};
use library::Digest;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use spectra::ShortDigest;

use crate::machine::{NamesPage, ToSeal, VersionedContext};

/// A name is padded with zeros to a multiple of this, to hide its length.
const PADDING: usize = 32;
const CONTEXT_PADDING: usize = 128;
/// Bounds the keys of peers that were given new private keys again and again.
const MAX_KEYS: usize = 64;

pub type NameKey = [u8; 32];

/// The keys with which this node encrypts and decrypts the names of deposits.
pub struct EncryptedNames {
    pub own_key: NameKey,
    /// Those of the node's earlier private keys. What only they open is encrypted anew.
    pub former_keys: Vec<NameKey>,
    peers_keys: Mutex<Vec<NameKey>>,
}

impl EncryptedNames {
    pub fn of_node(private_key_pem: &str) -> EncryptedNames {
        let own_key = net::name_key_of(private_key_pem);
        EncryptedNames { own_key, former_keys: Vec::new(), peers_keys: Mutex::default() }
    }

    pub fn add_peers_key(&self, key: NameKey) {
        let mut keys = self.peers_keys.lock().unwrap();
        if !keys.contains(&key) {
            keys.insert(0, key);
            keys.truncate(MAX_KEYS);
        }
    }

    pub fn forget_peers_key(&self, key: &NameKey) {
        self.peers_keys.lock().unwrap().retain(|it| it != key);
    }

    fn former_selves(&self) -> impl Iterator<Item = EncryptedNames> {
        self.former_keys.iter().map(|&own_key| EncryptedNames {
            own_key,
            former_keys: Vec::new(),
            peers_keys: Mutex::default(),
        })
    }

    pub fn open_page(&self, page: DepositPage) -> NamesPage {
        let (mut contexts, mut unnamed) = (Vec::new(), Vec::new());
        for record in &page.deposits {
            let present = self.open_context(record);
            let mut former = self.former_selves().filter(|_| present.is_none());
            let former = former.find_map(|names| names.open_context(record));
            let is_due = former.is_some() || self.decrypt(record).is_none();
            unnamed.extend(is_due.then_some(record.digest));
            contexts.extend(present.or(former));
        }
        NamesPage { contexts, unnamed, page }
    }

    /// The record with the name that the directory must be given, if there is one. The directory
    /// keeps its own context where that name has none.
    pub fn reseal(
        &self,
        ToSeal { record, context, lost, is_due }: ToSeal,
        name_of: impl Fn(&Digest) -> Option<String>,
    ) -> Option<RecordedDeposit> {
        let known = || self.decrypt_by_any_key(&record).or_else(|| name_of(&record.digest));
        let plain = self.decrypt(&record).is_none().then(known).flatten();
        if !is_due && plain.is_none() && (context.is_none() || self.open_context(&record).is_some())
        {
            return None;
        }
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
        cipher(&self.own_key)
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
        Some(self.decrypt_by_any_key(record)?.split('\0').next()?.to_owned())
    }

    pub fn noted_entries(&self, record: &RecordedDeposit) -> Option<ShortDigest> {
        library::short_from_hex(self.decrypt_by_any_key(record)?.split_once('\0')?.1)
    }

    fn decrypt_by_any_key(&self, record: &RecordedDeposit) -> Option<String> {
        self.decrypt(record).or_else(|| self.former_selves().find_map(|it| it.decrypt(record)))
    }

    /// By the keys that the lab's nodes have now.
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
        open_with(&self.own_key)
            .or_else(|| self.peers_keys.lock().unwrap().iter().find_map(open_with))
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

    #[test]
    fn a_context_outlasts_two_new_keys_and_is_encrypted_anew() {
        let folder = tempfile::tempdir().unwrap();
        let files = net::NetConfig::in_dir(folder.path());
        for key in ["first", "second"] {
            std::fs::write(&files.key, key).and_then(|()| files.keep_name_key()).unwrap();
        }
        let (digest, first) = ([1; 32], EncryptedNames::of_node("first"));
        let context = DepositContext::decode("mouse").unwrap();
        let given =
            VersionedContext { digest, version: ContextVersion { counter: 2, author: 7 }, context };
        let name = first.with_context(&first.seal(&digest, "a.mgf"), &given);
        let reading = directory::Reading::of(1);
        let deposits = vec![RecordedDeposit { number: 1, digest, name, reading }];
        let former_keys = files.former_name_keys().unwrap();
        let third = EncryptedNames { former_keys, ..EncryptedNames::of_node("third") };
        let opened = third.open_page(DepositPage { deposits, ..DepositPage::default() });
        assert_eq!((opened.contexts, opened.unnamed), (vec![given], vec![digest]));
    }

    #[test]
    fn a_former_key_names_a_lost_file_and_its_entries() {
        let (digest, old) = ([1; 32], EncryptedNames::of_node("old"));
        let name = old.seal_with_entries(&digest, "a.mgf", [3; 16]);
        let record =
            RecordedDeposit { number: 1, digest, name, reading: directory::Reading::of(1) };
        let read = |names: &EncryptedNames, it| names.open(it).zip(names.noted_entries(it));
        let new =
            EncryptedNames { former_keys: vec![old.own_key], ..EncryptedNames::of_node("new") };
        assert_eq!(read(&new, &record), Some(("a.mgf".into(), [3; 16])));
        let due = ToSeal { record: record.clone(), context: None, lost: None, is_due: false };
        let anew = new.reseal(due, |_| None).unwrap();
        assert_eq!(read(&EncryptedNames::of_node("new"), &anew), read(&new, &record));
    }

    #[test]
    fn the_longest_context_fits_and_leaves_the_name_readable() {
        let (node, digest, long) = (EncryptedNames::of_node("key"), [1; 32], "x".repeat(120));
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
        assert_eq!(EncryptedNames::of_node("other").open_context(&record), None);
    }

    #[test]
    fn only_the_node_and_its_peers_read_a_name_and_only_for_its_own_deposit() {
        let (node, peer, digest) =
            (EncryptedNames::of_node("one\nkey\n"), EncryptedNames::of_node("other"), [1; 32]);
        let longest = "é".repeat(MAX_DEPOSIT_NAME / 2) + "x";
        let name = node.seal_with_entries(&digest, &longest, [0; 16]);
        assert!(name.0.len() <= MAX_SEALED_NAME);
        let record =
            RecordedDeposit { number: 1, digest, name, reading: directory::Reading::of(1) };
        assert_eq!(EncryptedNames::of_node("one\r\nkey").open(&record), Some(longest.clone()));
        assert_eq!(peer.open(&record), None);
        peer.add_peers_key(node.own_key);
        assert_eq!(peer.open(&record), Some(longest));
        assert_eq!(peer.noted_entries(&record), Some([0; 16]));
        assert_eq!(node.open(&RecordedDeposit { digest: [2; 32], ..record }), None);
    }
}
