//! A request to record a deposit can outlive the node that sent it.

use directory::{
    Command, DirectoryError, LabChange, NewDeposit, NewLab, Reading, RecordBasis, State,
};
use net::DualClockInstant;
use spectra::LabId;
use spectramesh_lab::machine::{Action, Boot, Event, LabMachine, Request, RequestId, Submission};

const LAB: LabId = LabId(0);

fn directory() -> State {
    let mut state = State::default();
    let lab = NewLab { id: LAB, name: "hill".into(), contact: String::new() };
    state.apply(Command::AddNewLab(lab)).unwrap();
    state
}

/// Serves the node until it rests, and returns its requests to record, which the network holds up.
fn run(
    node: &mut LabMachine,
    event: Event,
    directory: &mut State,
) -> Vec<(RecordBasis, NewDeposit)> {
    let (mut events, mut held) = (vec![event], Vec::new());
    while let Some(event) = events.pop() {
        for action in node.handle(event, DualClockInstant::now()) {
            match action {
                Action::Read { after, notes_start, .. } => {
                    if notes_start {
                        change(directory, LabChange::Start).unwrap();
                    }
                    events.push(Event::Read(directory.ledger(LAB, after)));
                }
                Action::SaveLedger { .. } => events.push(Event::LedgerSaved(Ok(()))),
                Action::Record(_, deposit, terms) => held.push((terms.basis, deposit)),
                _ => {}
            }
        }
    }
    held
}

fn change(directory: &mut State, change: LabChange) -> Result<u32, DirectoryError> {
    directory.apply(Command::ForLab { lab: LAB, era: None, change })
}

fn started(directory: &mut State) -> LabMachine {
    let boot = Boot { is_ledger_whole: true, ..Boot::default() };
    let mut node = LabMachine::new(boot, DualClockInstant::now());
    run(&mut node, Event::Timer, directory);
    node
}

fn held_request(node: &mut LabMachine, directory: &mut State) -> LabChange {
    let (digest, name, bins) = ([1; 32], Default::default(), Default::default());
    let deposit = NewDeposit { digest, name, reading: Reading::of(1), bins };
    run(node, Event::File { digest, is_held: true }, directory);
    let request = Event::Request(RequestId(1), Request::Deposit(Submission::of(deposit)));
    let (basis, deposit) = run(node, request, directory).remove(0);
    LabChange::RecordSince(basis, deposit)
}

#[test]
fn a_request_of_a_nodes_former_self_gets_no_number() {
    let mut directory = directory();
    let late = held_request(&mut started(&mut directory), &mut directory);
    assert_eq!(change(&mut directory.clone(), late.clone()), Ok(1));

    let node = started(&mut directory);
    assert!(node.list().unwrap().is_empty());
    assert_eq!(change(&mut directory, late), Err(DirectoryError::NewEra));
}

#[test]
fn a_running_node_asks_again_after_another_has_started() {
    let mut directory = directory();
    let mut node = started(&mut directory);
    let first = held_request(&mut node, &mut directory);
    change(&mut directory, LabChange::Start).unwrap();
    let (era, number) = (directory.cursor().era, change(&mut directory, first));
    let mut asked = run(
        &mut node,
        Event::Recorded { digest: [1; 32], context: None, era, number },
        &mut directory,
    );
    // A list need not wait for the pause between two reads.
    asked.extend(run(&mut node, Event::Request(RequestId(2), Request::CatchUp), &mut directory));
    let (basis, deposit) = asked.remove(0);
    assert_eq!(change(&mut directory, LabChange::RecordSince(basis, deposit)), Ok(1));
}

/// Or the record of a file that it erases could still arrive.
#[test]
fn a_node_does_nothing_with_a_file_that_is_set_aside_until_its_start_is_noted() {
    let mut directory = directory();
    let late = held_request(&mut started(&mut directory), &mut directory);
    let boot = Boot { is_ledger_whole: true, files: vec![[1; 32]], ..Boot::default() };
    let (mut node, mut now) =
        (LabMachine::new(boot, DualClockInstant::now()), DualClockInstant::now());
    let (mut reads, mut events) = (0, Vec::new());
    while reads < 5 {
        now.monotonic += std::time::Duration::from_millis(100);
        for action in node.handle(events.pop().unwrap_or(Event::Timer), now) {
            assert!(!matches!(action, Action::Describe(..) | Action::Discard(_)));
            if let Action::Read { notes_start, .. } = action {
                assert!(notes_start);
                events.push(Event::Read(Err(DirectoryError::Unavailable("it is cut off".into()))));
                reads += 1;
            }
        }
    }
    assert_eq!(change(&mut directory.clone(), late.clone()), Ok(1));
    started(&mut directory);
    assert_eq!(change(&mut directory, late), Err(DirectoryError::NewEra));
}
