//! The TLS 1.3 records of a connection whose handshake is over, sealed and opened where they lie.
//!
//! rustls copies each record twice on its way out and once on its way in, through a new allocation.
//! So it only makes the handshake and derives the keys, as it does for TLS in a kernel.
//!
//! Invariant: no key seals two records under one number, since only [`Key::next_nonce`] makes nonces.

#[cfg(test)]
mod tests;

use bytes::BytesMut;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

use crate::{NetError, Result};

/// The most plaintext in one record.
pub(crate) const RECORD: usize = 16 * 1024;
/// What each record adds: its header, its content type and its tag.
pub(crate) const RECORD_OVERHEAD: usize = HEADER + 1 + TAG;
const HEADER: usize = 5;
const TAG: usize = 16;
/// Half of what AES-GCM may safely seal with one key.
const RECORDS_PER_KEY: u64 = 1 << 23;
/// So many records in a row may bring no plaintext. No limit on frames would count them.
const MAX_IDLE_RECORDS: u8 = 32;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
/// A `KeyUpdate` message, and one that asks for the same in return.
const NEW_KEY: &[u8] = &[24, 0, 0, 1, 0];
const NEW_KEYS: &[u8] = &[24, 0, 0, 1, 1];

/// What is left of rustls's state: it derives each key from the one before.
pub(crate) enum KeySchedule {
    Dialer(Box<KernelConnection<ClientConnectionData>>),
    Acceptor(Box<KernelConnection<ServerConnectionData>>),
}

pub(crate) struct Records {
    sealing: Key,
    opening: Key,
    /// The peer has asked for a new sealing key.
    owes_new_key: bool,
    idle_records: u8,
    schedule: KeySchedule,
}

struct Key {
    key: LessSafeKey,
    iv: Iv,
    next_number: u64,
}

/// What has been read from a connection and not yet used: plaintext, and then what is still sealed.
#[derive(Default)]
pub(crate) struct Inbox {
    pub bytes: BytesMut,
    /// How many of the bytes are plaintext.
    pub opened: usize,
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Records> {
        let (sealing, opening) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
        Ok(Records { sealing, opening, owes_new_key: false, idle_records: 0, schedule })
    }

    /// Adds one record to `sealed`. `fill` appends its plaintext, which is at most [`RECORD`] bytes.
    pub fn seal(&mut self, sealed: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        if std::mem::take(&mut self.owes_new_key) || self.sealing.next_number >= RECORDS_PER_KEY {
            self.sealing.seal(HANDSHAKE, sealed, |record| record.extend(NEW_KEY))?;
            self.sealing = Key::new(match &mut self.schedule {
                KeySchedule::Dialer(tls) => tls.update_tx_secret()?,
                KeySchedule::Acceptor(tls) => tls.update_tx_secret()?,
            })?;
        }
        self.sealing.seal(DATA, sealed, fill)
    }

    /// Opens every whole record. After an error, the plaintext so far is good and the rest is not.
    pub fn open(&mut self, Inbox { bytes, opened }: &mut Inbox) -> Result<()> {
        let mut next = *opened;
        while let Some(&header @ [kind, _, _, high, low]) = bytes[next..].first_chunk() {
            let size = HEADER + usize::from(u16::from_be_bytes([high, low]));
            if kind != DATA || size > RECORD + RECORD_OVERHEAD {
                return Err(NetError::Protocol("it sent something that is no TLS record"));
            }
            let Some(room) = bytes.get_mut(*opened..next + size) else { break };
            // Deciphering moves the plaintext up to that of the record before.
            let (nonce, ciphertext) = (self.opening.next_nonce(), next + HEADER - *opened..);
            let content = self.opening.key.open_within(nonce, Aad::from(header), room, ciphertext);
            *opened += self.take_in(content.map_err(|_| rustls::Error::DecryptError)?)?;
            next += size;
        }
        bytes.copy_within(next.., *opened);
        bytes.truncate(bytes.len() - (next - *opened));
        Ok(())
    }

    /// Returns how many bytes at the start of a record's content are data.
    fn take_in(&mut self, content: &[u8]) -> Result<usize> {
        // Zeros may pad it, behind its type.
        let end = content.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        match content[..end].split_last() {
            Some((&DATA, [])) => {}
            Some((&DATA, data)) => {
                self.idle_records = 0;
                return Ok(data.len());
            }
            Some((&HANDSHAKE, message @ (NEW_KEY | NEW_KEYS))) => {
                self.owes_new_key |= message == NEW_KEYS;
                self.opening = Key::new(match &mut self.schedule {
                    KeySchedule::Dialer(tls) => tls.update_rx_secret()?,
                    KeySchedule::Acceptor(tls) => tls.update_rx_secret()?,
                })?;
            }
            Some((&ALERT, _)) => return Err(NetError::Closed),
            _ => return Err(NetError::Protocol("it sent a TLS message that has no place here")),
        }
        self.idle_records += 1;
        if self.idle_records > MAX_IDLE_RECORDS {
            return Err(NetError::Protocol("it sent too many TLS records without data"));
        }
        Ok(0)
    }
}

impl Key {
    fn new((next_number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(NetError::Protocol("it chose another cipher than AES-128-GCM"));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key is of this cipher");
        Ok(Key { key: LessSafeKey::new(key), iv, next_number })
    }

    fn next_nonce(&mut self) -> Nonce {
        self.next_number += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.next_number - 1).0)
    }

    fn seal(
        &mut self,
        kind: u8,
        sealed: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        let start = sealed.len();
        sealed.extend([DATA, 3, 3, 0, 0]);
        fill(sealed);
        sealed.push(kind);
        let (header, content) = sealed[start..].split_at_mut(HEADER);
        assert!(content.len() <= RECORD + 1, "the caller keeps to the size of a record");
        header[3..].copy_from_slice(&((content.len() + TAG) as u16).to_be_bytes());
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), content);
        sealed.extend(tag.map_err(|_| rustls::Error::EncryptError)?.as_ref());
        Ok(())
    }
}
