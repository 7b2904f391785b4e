//! The peer here is rustls with its own records.

use std::io::{Read, Write};

use rustls::ServerConnection;

use super::*;
use crate::session::{HEADROOM, Session};
use crate::tls::Tls;
use crate::{Authority, Identity, Role};

fn pair() -> (Records, ServerConnection) {
    let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let credentials = authority.issue(&Identity::node(Role::Gateway, "g"), &[]).unwrap();
    let tls = Tls::load(&credentials.save(folder.path()).unwrap()).unwrap();
    let mut session = Session::dialer(&tls).unwrap();
    let mut peer = ServerConnection::new(tls.server.clone()).unwrap();
    while peer.is_handshaking() {
        read_by(&mut peer, &session.take_control());
        let mut buffer = [&[0; HEADROOM], &sent_by(&mut peer, b"")[..]].concat();
        session.open(&mut buffer, &mut |_| Ok(())).unwrap();
    }
    (session.into_records(&[]).unwrap().0, peer)
}

fn sent_by(peer: &mut ServerConnection, plaintext: &[u8]) -> Vec<u8> {
    let mut sealed = Vec::new();
    peer.writer().write_all(plaintext).unwrap();
    while peer.write_tls(&mut sealed).unwrap() > 0 {}
    sealed
}

fn read_by(peer: &mut ServerConnection, mut sealed: &[u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    while !sealed.is_empty() {
        peer.read_tls(&mut sealed).unwrap();
        peer.process_new_packets().unwrap();
        let _ = peer.reader().read_to_end(&mut plaintext);
    }
    plaintext
}

fn seal(records: &mut Records, plaintext: &[u8]) -> Vec<u8> {
    let mut sealed = Vec::new();
    records.seal(&mut sealed, |record| record.extend(plaintext)).unwrap();
    sealed
}

fn open(records: &mut Records, sealed: &[u8], cut: usize) -> Result<Vec<u8>> {
    let mut inbox = Inbox::default();
    for piece in sealed.chunks(cut) {
        inbox.bytes.extend_from_slice(piece);
        records.open(&mut inbox)?;
    }
    Ok(inbox.bytes[..inbox.opened].to_vec())
}

#[test]
fn records_survive_any_cutting() {
    let (mut records, mut peer) = pair();
    let text: Vec<u8> = (0..40_000u32).map(|n| (n % 251 * (n % 3)) as u8).collect();
    for cut in [1, 4, 5, 1448, RECORD + RECORD_OVERHEAD, 30_000, 50_000] {
        assert_eq!(open(&mut records, &sent_by(&mut peer, &text), cut).unwrap(), text);
    }
    assert_eq!(read_by(&mut peer, &seal(&mut records, &text[..RECORD])), text[..RECORD]);
}

#[test]
fn keys_change_when_the_peer_asks() {
    let (mut records, mut peer) = pair();
    for _ in 0..2 * MAX_IDLE_RECORDS {
        peer.refresh_traffic_keys().unwrap();
        assert_eq!(open(&mut records, &sent_by(&mut peer, b"down"), 9).unwrap(), b"down");
        assert_eq!(read_by(&mut peer, &seal(&mut records, b"up")), b"up");
        assert_eq!((records.sealing.next_number, records.opening.next_number), (1, 1));
    }
}

#[test]
fn a_worn_key_seals_only_the_word_of_the_next() {
    let (mut records, _) = pair();
    records.sealing.next_number = RECORDS_PER_KEY - 1;
    assert_eq!(seal(&mut records, b"a").len(), 1 + RECORD_OVERHEAD);
    assert_eq!(seal(&mut records, b"b").len(), NEW_KEY.len() + 1 + 2 * RECORD_OVERHEAD);
    assert_eq!(records.sealing.next_number, 1);
}

#[test]
fn no_changed_or_repeated_record_is_believed() {
    for place in 0..4 + RECORD_OVERHEAD {
        let (mut records, mut peer) = pair();
        let mut sealed = sent_by(&mut peer, b"text");
        sealed[place] ^= 1;
        assert_eq!(open(&mut records, &sealed, 99).unwrap_or_default(), b"");
    }
    let (mut records, mut peer) = pair();
    assert!(open(&mut records, &sent_by(&mut peer, b"text").repeat(2), 99).is_err());
}

#[test]
fn a_goodbye_a_long_record_or_a_flood_of_keys_ends_the_connection() {
    let (mut records, mut peer) = pair();
    peer.send_close_notify();
    assert!(matches!(open(&mut records, &sent_by(&mut peer, b""), 99), Err(NetError::Closed)));
    assert!(open(&mut pair().0, &[DATA, 3, 3, 65, 0], 99).is_err());

    let (mut records, _) = pair();
    let new_key = [NEW_KEY, &[HANDSHAKE]].concat();
    (0..MAX_IDLE_RECORDS).for_each(|_| assert_eq!(records.take_in(&new_key).unwrap(), 0));
    assert!(records.take_in(&new_key).is_err());
}
