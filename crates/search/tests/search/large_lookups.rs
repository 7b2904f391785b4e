//! A gateway keeps the time that it needs to write a look-up's answer.

use std::time::{Duration, Instant};

use spectra::{LabId, SequenceKey};
use spectramesh_search::*;

const CUT_OFF: Duration = Duration::from_millis(900);

/// When a look-up is answered, if one lab holds so many forms and the other never replies.
fn answered_after(forms: usize) -> Duration {
    let (start, mut view) = (Instant::now(), View::default());
    let (mut gateway, labs) = (Coordinator::new(Tuning::default()), [0, 1].map(LabId));
    let regional = gateway.add_child(ChildKind::Aggregator, start);
    let routes = labs.map(|lab| Route::new(lab, 0)).into();
    gateway.handle_child_message(regional, Up::Routes { version: 0, routes }, start);
    for id in labs {
        let (name, (contact, retired, history)) = (id.0.to_string().into(), Default::default());
        let (deposits, is_confirmed) = (1, true);
        view.set_member(Member { id, name, contact, deposits, retired, history, is_confirmed });
    }
    let work = Work::Sequences([SequenceKey::of(b"PEPTIDEK")].into());
    let params = BatchParams { work, ..BatchParams::default() };
    let batch = view.route(params, PackedBatch::for_lookup(), &Selection::default());
    gateway.submit(batch, start + CUT_OFF, start);

    let count = Count::of_forms(std::iter::repeat_n((&b"PEPTIDEK"[..], 1), forms));
    let mut now = start;
    loop {
        for command in gateway.poll(now) {
            let Command::SendDown(_, frame) = command else { continue };
            let Some(Down::Request(request)) = frame.last() else { continue };
            let (outcomes, counts) = ([(0, Outcome::Covered)].into(), vec![(0, count.clone())]);
            let reply = Reply { id: request.id, outcomes, counts, ..Reply::default() };
            gateway.handle_child_message(regional, Up::Reply(reply), now);
        }
        if let Some((_, answer)) = gateway.take_answers().pop() {
            assert_eq!(answer.counts, [(0, count)].into());
            assert_eq!(answer.missing, [(1, Reason::Deadline)].into());
            return now - start;
        }
        now += Duration::from_millis(10);
        gateway.handle_child_message(regional, Up::Heartbeat, now);
    }
}

#[test]
fn the_more_forms_have_come_the_sooner_a_late_lab_is_given_up() {
    let [few, many] = [1, 100_000].map(answered_after);
    assert_eq!(few, CUT_OFF);
    assert!((CUT_OFF / 2..=CUT_OFF - Duration::from_millis(150)).contains(&many), "{many:?}");
}
