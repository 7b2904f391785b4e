//! Puts a refusal in the place of TLS records that were sealed and never sent.
//!
//! Records are numbered, and the client expects the number of the first one that was taken back.
//! rustls cannot count backwards, but it hands over its keys when a connection is given up.
//!
//! Invariant: no byte of the records taken back has left this process, or ever does. The number is
//! the cipher's nonce, so two records with one number must never both be seen. Records leave in the
//! order of their numbers, and none passes those that are held back. So going back by as many as
//! were held, and no more, cannot reach a number that has left.

use rustls::crypto::cipher::OutboundPlainMessage;
use rustls::{
    ConnectionTrafficSecrets as Secrets, ContentType, ProtocolVersion, ServerConnection,
    SupportedCipherSuite,
};

use super::expiry::TakenBack;

/// A warning, `close_notify`.
const GOODBYE: &[u8] = &[1, 0];
/// A record of a response begins with this, and then with the version 3.3.
const APPLICATION_DATA: u8 = 23;

/// The connection's last records.
pub(crate) fn seal_refusal(tls: ServerConnection, taken_back: TakenBack) -> Option<Vec<u8>> {
    let suite = tls.negotiated_cipher_suite()?;
    let (next_number, secrets) = tls.dangerous_extract_secrets().ok()?.tx;
    // A change of keys among the records restarts the count, and so fails here.
    let first_number = next_number.checked_sub(count_records(&taken_back.unsent)?)?;
    let (Secrets::Aes128Gcm { key, iv }
    | Secrets::Aes256Gcm { key, iv }
    | Secrets::Chacha20Poly1305 { key, iv }) = secrets
    else {
        return None;
    };
    let mut encrypter = match suite {
        SupportedCipherSuite::Tls13(suite) => suite.aead_alg.encrypter(key, iv),
        SupportedCipherSuite::Tls12(suite) => {
            let (fixed, rest) = iv.as_ref().split_at(suite.aead_alg.key_block_shape().fixed_iv_len);
            suite.aead_alg.encrypter(key, fixed, rest)
        }
    };
    let messages =
        [(ContentType::ApplicationData, &taken_back.refusal[..]), (ContentType::Alert, GOODBYE)];
    let mut records = Vec::new();
    for (number, (typ, bytes)) in (first_number..).zip(messages) {
        let (version, payload) = (ProtocolVersion::TLSv1_2, bytes.into());
        let message = OutboundPlainMessage { typ, version, payload };
        records.extend(encrypter.encrypt(message, number).ok()?.encode());
    }
    Some(records)
}

/// `None` unless all are whole. Bytes from the middle of a record could pass for too many.
fn count_records(mut records: &[u8]) -> Option<u64> {
    let mut count = 0;
    while !records.is_empty() {
        let (&[APPLICATION_DATA, 3, 3, high, low], rest) = records.split_first_chunk()? else {
            return None;
        };
        records = rest.get(usize::from(u16::from_be_bytes([high, low]))..)?;
        count += 1;
    }
    Some(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_records_are_counted() {
        let records = [[23, 3, 3, 0, 5], [0; 5], [23, 3, 3, 0, 5], [0; 5]].concat();
        assert_eq!(count_records(&records), Some(2));
        assert_eq!(count_records(&records[..19]), None);
        assert_eq!(count_records(&records[5..]), None);
    }
}
