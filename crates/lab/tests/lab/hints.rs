//! A gateway tells a lab of a retirement before it pins batches to it.

use std::time::Duration;

use directory::{DepositPage, Era};
use net::DualClockInstant;
use search::{CatchUpHint, EraId};
use spectra::LabId;
use spectramesh_lab::machine::{Action, Boot, Event, LabMachine};

fn page() -> Event {
    let (era, is_confirmed) = (Era::numbered(1), true);
    Event::Read(Ok(DepositPage { era, is_confirmed, ..DepositPage::default() }))
}

fn hint(retired: &[u32]) -> Event {
    Event::Hint(CatchUpHint::new(LabId(0), EraId(1), retired))
}

#[test]
fn a_hint_counts_at_once_and_until_the_directory_is_heard() {
    let start = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { is_ledger_whole: true, ..Boot::default() }, start);
    machine.handle(Event::Timer, start);
    machine.handle(page(), start);

    let now = DualClockInstant { monotonic: start.monotonic + Duration::from_secs(1), ..start };
    let actions = machine.handle(hint(&[2, 1]), now);
    assert!(actions.iter().any(|action| matches!(action, Action::Read { .. })));
    assert_eq!(*machine.status().retired, [2, 1]);
    machine.handle(hint(&[2]), now);
    assert_eq!(*machine.status().retired, [2, 1], "a gateway that lags takes nothing away");

    // That read began before the second hint.
    machine.handle(page(), now);
    let now = DualClockInstant { monotonic: now.monotonic + Duration::from_secs(1), ..now };
    machine.handle(Event::Timer, now);
    assert_eq!(machine.status().hinted, 2);
    machine.handle(page(), now);
    assert!(machine.status().retired.is_empty());
}

/// No gateway may have heard of it, and the node would go on vouching for pins without it.
#[test]
fn a_retirement_that_only_a_check_in_tells_of_is_read() {
    let start = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { is_ledger_whole: true, ..Boot::default() }, start);
    machine.handle(Event::Timer, start);
    machine.handle(page(), start);

    let now = DualClockInstant { monotonic: start.monotonic + Duration::from_secs(1), ..start };
    let reads_after = |retired| {
        let era = Era::numbered(1);
        let news = Event::CheckedIn { era, withdrawn: 0, retired, has_left: false, bars: Some(0) };
        machine.handle(news, now).iter().any(|action| matches!(action, Action::Read { .. }))
    };
    assert_eq!([0, 1].map(reads_after), [false, true]);
}
