//! The peer here is rustls with its own records.

use std::io::{Read, Write};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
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

/// What one end says, each time with whether it changes its key first.
fn turns() -> impl Strategy<Value = Vec<(bool, Vec<u8>)>> {
    // Zeros and content types in a text must not be taken for the end of its record.
    let byte = prop_oneof![Just(0), ALERT..=DATA, any::<u8>()];
    let size = prop_oneof![4 => 1..40usize, 1 => RECORD - 2..RECORD + 3, 1 => 1..3 * RECORD];
    let text = (vec(byte, 1..40), size)
        .prop_map(|(bytes, size)| bytes.into_iter().cycle().take(size).collect());
    vec((any::<bool>(), text), 1..8)
}

fn cuts() -> impl Strategy<Value = Vec<usize>> {
    vec(prop_oneof![1..30usize, 1..4 * RECORD], 1..8)
}

fn said_by(peer: &mut ServerConnection, (has_new_key, text): &(bool, Vec<u8>)) -> Vec<u8> {
    if *has_new_key {
        peer.refresh_traffic_keys().unwrap();
    }
    sent_by(peer, text)
}

/// The plaintext up to the first error. Half of it is taken away after each read, as frames are.
fn heard(records: &mut Records, mut sealed: &[u8], cuts: &[usize]) -> (Vec<u8>, Result<()>) {
    let (mut inbox, mut text, mut outcome) = (Inbox::default(), Vec::new(), Ok(()));
    let mut cuts = cuts.iter().cycle();
    while outcome.is_ok() && !sealed.is_empty() {
        let (piece, rest) = sealed.split_at(sealed.len().min(*cuts.next().unwrap()));
        inbox.bytes.extend_from_slice(piece);
        (sealed, outcome) = (rest, records.open(&mut inbox));
        let taken = inbox.opened / 2;
        text.extend_from_slice(&inbox.bytes.split_to(taken));
        inbox.opened -= taken;
    }
    text.extend_from_slice(&inbox.bytes[..inbox.opened]);
    (text, outcome)
}

proptest! {
    #[test]
    fn both_ends_hear_what_was_said_under_any_cutting_and_new_keys(
        rounds in vec((turns(), cuts()), 1..4),
    ) {
        let (mut records, mut peer) = pair();
        for (turns, cuts) in rounds {
            let sealed: Vec<u8> = turns.iter().flat_map(|turn| said_by(&mut peer, turn)).collect();
            let said: Vec<u8> = turns.into_iter().flat_map(|turn| turn.1).collect();
            let (text, outcome) = heard(&mut records, &sealed, &cuts);
            prop_assert!(outcome.is_ok() && text == said, "{outcome:?}");
            for part in said.chunks(RECORD) {
                prop_assert!(read_by(&mut peer, &seal(&mut records, part)) == part);
            }
        }
    }

    #[test]
    fn a_damaged_byte_gives_an_error_and_only_the_plaintext_before_its_record(
        turns in turns(),
        cuts in cuts(),
        (which, place, is_in_header) in any::<(Index, Index, bool)>(),
        damage in 1..=u8::MAX,
    ) {
        let (mut records, mut peer) = pair();
        // Each record by itself, with its plaintext.
        let mut sent: Vec<(Vec<u8>, &[u8])> = Vec::new();
        for (has_new_key, text) in &turns {
            if *has_new_key {
                sent.push((said_by(&mut peer, &(true, Vec::new())), b""));
            }
            sent.extend(text.chunks(RECORD).map(|part| (sent_by(&mut peer, part), part)));
        }
        let which = which.index(sent.len());
        let record = &mut sent[which].0;
        let place = place.index(if is_in_header { HEADER } else { record.len() });
        record[place] ^= damage;
        // A record that claims to be longer shows its damage only once that much has come.
        sent.push((sent_by(&mut peer, &[1; RECORD]), &[1; RECORD]));

        let (sealed, said): (Vec<_>, Vec<_>) = sent.into_iter().unzip();
        let (text, outcome) = heard(&mut records, &sealed.concat(), &cuts);
        prop_assert!(!matches!(outcome, Ok(()) | Err(NetError::Closed)), "{outcome:?}");
        prop_assert!(text == said[..which].concat());
    }
}
