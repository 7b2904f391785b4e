//! This crate's private decoders, for the targets in `fuzz/`.

use std::sync::LazyLock;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::DeserializeOwned;

use crate::frame::cut_into_frames;
use crate::handshake::parse_greeting;
pub use crate::handshake::{Hello, Welcome};
use crate::session::{HEADROOM, Session};
use crate::tls::Tls;
use crate::{Authority, CertificateRequest, Identity, Role, identity, rpc};

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| Authority::generate().unwrap());
static TLS: LazyLock<Tls> = LazyLock::new(|| {
    let folder = std::env::temp_dir().join(format!("spectramesh-{:x}", rand::random::<u64>()));
    let config = AUTHORITY.issue(&node(), &[]).unwrap().save(&folder).unwrap();
    let tls = Tls::load(&config).unwrap();
    std::fs::remove_dir_all(folder).unwrap();
    tls
});

fn node() -> Identity {
    Identity::node(Role::Gateway, "gateway")
}

/// The first byte says how the stream is cut into reads.
fn reads(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (&size, stream) = bytes.split_first().unwrap_or((&0, &[]));
    stream.chunks(1 + usize::from(size) * usize::from(size) / 16)
}

/// What a stranger can send to a port for nodes, or answer to a dialer.
pub fn tls_records(bytes: &[u8]) {
    for mut session in [Session::acceptor(&TLS).unwrap(), Session::dialer(&TLS).unwrap()] {
        let _ = reads(bytes).try_for_each(|read| {
            let mut buffer = [&[0; HEADROOM], read].concat();
            session.open(&mut buffer, &mut |_| panic!("plaintext came from a stranger"))
        });
    }
}

pub fn tls_seeds() -> Vec<Vec<u8>> {
    let hello = Session::dialer(&TLS).unwrap().take_control();
    let mut acceptor = Session::acceptor(&TLS).unwrap();
    acceptor.open(&mut [&[0; HEADROOM], &hello[..]].concat(), &mut |_| Ok(())).unwrap();
    [hello, acceptor.take_control()].map(|records| [&[40], &records[..]].concat()).into()
}

pub fn certificates(bytes: &[u8]) {
    let _ = (Identity::from_der(bytes), identity::validity_of(bytes), identity::hosts_of(bytes));
    let text = String::from_utf8_lossy(bytes);
    let _ = (Identity::from_pem(&text), CertificateRequest::for_key(&text));
    let _ = AUTHORITY.sign(&text, &node(), &[]);
}

pub fn certificate_seeds() -> Vec<Vec<u8>> {
    let issued = AUTHORITY.issue(&Identity::lab("node", spectra::LabId(1), "lab"), &[]).unwrap();
    let der = CertificateDer::from_pem_slice(issued.certificate.as_bytes()).unwrap();
    let request = CertificateRequest::generate().unwrap().request;
    vec![der.to_vec(), issued.certificate.into(), issued.key.into(), request.into()]
}

pub fn frames(bytes: &[u8]) {
    const LIMIT: usize = 1000;
    let _ = (parse_greeting::<Hello>(bytes, Ok), parse_greeting::<Welcome>(bytes, Ok));
    let _ = cut_into_frames(reads(bytes), LIMIT, |frame| assert!(frame.len() <= LIMIT));
}

/// A call or its reply.
pub fn call<Message: DeserializeOwned>(bytes: &[u8]) {
    let _ = rpc::decode::<(u64, Message)>(bytes);
}

/// The numbers at the start of a striped link's frames.
pub fn stripe_headers(bytes: &[u8]) {
    let mut arrivals = crate::striped::Arrivals::default();
    for header in bytes.as_chunks().0 {
        let _ = arrivals.is_first(u64::from_le_bytes(*header) >> 1);
    }
}
