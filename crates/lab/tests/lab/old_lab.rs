//! A lab with many deposits starts without reading them all again, and lists them a page at a time.

use directory::{DepositPage, Era, Reading, RecordedDeposit, SealedName, extend_running_hash};
use net::DualClockInstant;
use spectramesh_lab::machine::{Action, Agreement, Boot, Event, Fact, LabMachine};

const DEPOSITS: u32 = 5000;

fn record(number: u32, history: u8) -> RecordedDeposit {
    let mut digest = [history; 32];
    digest[..4].copy_from_slice(&number.to_le_bytes());
    RecordedDeposit { number, digest, name: SealedName::default(), reading: Reading::of(1) }
}

fn records() -> Vec<RecordedDeposit> {
    (1..=DEPOSITS).map(|number| record(number, 0)).collect()
}

/// All deposits but the last are retired, so that the node needs no file for them.
fn restarted() -> LabMachine {
    let facts = records().into_iter().map(Fact::Recorded).chain((1..DEPOSITS).map(Fact::Retired));
    let agreed = Agreement { era: Era::numbered(1), earlier: Vec::new(), through: DEPOSITS };
    let facts = facts.chain([Fact::Agreed(agreed)]);
    let boot = Boot { facts: facts.collect(), is_ledger_whole: true, ..Boot::default() };
    LabMachine::new(boot, DualClockInstant::now())
}

/// Lets the node talk to a directory with these records in some `second`, and says how many it read.
fn records_read(machine: &mut LabMachine, directory: &[RecordedDeposit], second: u64) -> usize {
    let extend = |hash, record: &RecordedDeposit| extend_running_hash(&hash, &record.digest);
    let page = DepositPage {
        count: DEPOSITS,
        published: DEPOSITS,
        running_hash: directory.iter().fold([0; 32], extend),
        retired: (1..DEPOSITS).collect(),
        era: Era::numbered(1),
        is_confirmed: true,
        ..DepositPage::default()
    };
    let mut now = DualClockInstant::now();
    now.monotonic += std::time::Duration::from_secs(second);
    let (mut events, mut read) = (vec![Event::SyncRequested], 0);
    while let Some(event) = events.pop() {
        for action in machine.handle(event, now) {
            match action {
                Action::Read { after, .. } => {
                    let deposits = directory[after as usize..].to_vec();
                    read += deposits.len();
                    events.push(Event::Read(Ok(DepositPage { deposits, ..page.clone() })));
                }
                Action::SaveLedger { .. } => events.push(Event::LedgerSaved(Ok(()))),
                _ => {}
            }
        }
    }
    read
}

#[test]
fn a_node_is_ready_after_reading_its_last_records_once_and_takes_the_names_later() {
    let mut machine = restarted();
    assert_eq!(records_read(&mut machine, &records(), 1), 256);
    assert!(machine.status().is_ready);
    assert_eq!(records_read(&mut machine, &records(), 2), 0);

    let named = |record| RecordedDeposit { name: SealedName(vec![7]), ..record };
    let names = [record(1, 0), record(2, 1), record(DEPOSITS + 1, 0)].map(named);
    machine.handle(Event::Names(names.into()), DualClockInstant::now());
    let mut expected = records();
    expected[0] = named(record(1, 0));
    assert!(machine.records().eq(&expected), "only a record that the ledger has is named");
}

#[test]
fn another_history_is_still_read_whole() {
    let (mut machine, mut directory) = (restarted(), records());
    directory[DEPOSITS as usize - 1] = record(DEPOSITS, 1);
    assert_eq!(records_read(&mut machine, &directory, 1), 256);
    assert!(machine.records().eq(&directory));
    directory[0] = record(1, 1);
    assert_eq!(records_read(&mut machine, &directory, 2), directory.len());
    assert!(machine.status().is_ready && machine.records().eq(&directory));
}

#[test]
fn a_list_comes_in_pages_and_is_refused_if_numbers_change_between_two() {
    let (mut machine, mut directory) = (restarted(), records());
    records_read(&mut machine, &directory, 1);
    assert!(machine.list().unwrap().iter().map(|row| &row.record).eq(&directory));

    let mut listing = machine.begin_list().unwrap();
    assert_eq!(machine.list_page(&mut listing).unwrap().len(), 4096);
    directory[DEPOSITS as usize - 1] = record(DEPOSITS, 1);
    records_read(&mut machine, &directory, 2);
    assert!(machine.list_page(&mut listing).is_err());
}
