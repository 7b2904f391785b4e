//! A node's word that others can pass on, and that none of them can change or make up.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::tls::{Tls, provider};
use crate::{Identity, NetError, Result};

/// What TLS signs with the same key begins with spaces.
const PREFIX: &[u8] = b"spectramesh signed word 1\0";

/// Made by [`Endpoint::sign`](crate::Endpoint::sign).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// Anybody may have written it, until [`Endpoint::signer_of`](crate::Endpoint::signer_of) says who has.
    pub content: Vec<u8>,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

impl Signed {
    pub(crate) fn new(content: Vec<u8>, tls: &Tls) -> Result<Signed> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = tls.key.choose_scheme(&schemes);
        let signer = signer.ok_or_else(|| NetError::certificate("its key cannot sign"))?;
        let signature = signer.sign(&[PREFIX, &content].concat())?;
        Ok(Signed { content, certificate: tls.certificate.to_vec(), signature })
    }

    pub(crate) fn signer(&self, tls: &Tls) -> Result<Identity> {
        let certificate = CertificateDer::from(&self.certificate[..]);
        tls.verify_member(&certificate)?;
        let owner = webpki::EndEntityCert::try_from(&certificate).map_err(NetError::certificate)?;
        let message = [PREFIX, &self.content].concat();
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        if !algorithms.any(|&one| owner.verify_signature(one, &message, &self.signature).is_ok()) {
            return Err(NetError::Protocol("a signature is wrong"));
        }
        Identity::from_der(&certificate)
    }
}
