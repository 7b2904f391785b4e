//! A gateway's aggregators tell it when its own clock has stood still.

use std::time::{Duration, Instant};

use spectramesh_search::*;

const HERE: MachineId = MachineId(1);
const ELSEWHERE: MachineId = MachineId(2);

struct Regional {
    aggregator: Aggregator,
    clock: Instant,
    child: ChildId,
    parent: ParentId,
    unread: Vec<Down>,
}

struct Gateway {
    coordinator: Coordinator,
    clock: Instant,
    regionals: Vec<Regional>,
}

impl Gateway {
    /// With a regional aggregator on each of these machines, whose clocks it has read once.
    fn new(machines: &[MachineId]) -> Gateway {
        let coordinator = Coordinator::new(Tuning::default()).on_machine(HERE);
        let mut gateway = Gateway { coordinator, clock: Instant::now(), regionals: Vec::new() };
        gateway.regionals = machines.iter().map(|&machine| gateway.dial(machine)).collect();
        gateway.read_directory();
        gateway
    }

    fn dial(&mut self, machine: MachineId) -> Regional {
        let mut aggregator = Aggregator::new(Tuning::default()).on_machine(machine);
        let child = self.coordinator.add_child(ChildKind::Aggregator, self.clock);
        let parent = aggregator.add_parent(self.clock);
        Regional { aggregator, clock: self.clock, child, parent, unread: Vec::new() }
    }

    fn pass(&mut self, seconds: u64) {
        self.clock += Duration::from_secs(seconds);
        (0..self.regionals.len()).for_each(|regional| self.advance(regional, seconds));
    }

    /// Time passes for this one alone.
    fn advance(&mut self, regional: usize, seconds: u64) {
        self.regionals[regional].clock += Duration::from_secs(seconds);
    }

    fn hear_from(&mut self, regional: usize) {
        for command in self.coordinator.poll(self.clock) {
            if let Command::SendDown(child, frame) = command
                && let Some(regional) = self.regionals.iter_mut().find(|one| one.child == child)
            {
                let frame = wire::encode_down(&frame).concat().into();
                regional.unread.extend(wire::decode_down(&frame).unwrap());
            }
        }
        let Regional { aggregator, clock, child, parent, unread } = &mut self.regionals[regional];
        unread.drain(..).for_each(|down| aggregator.handle_parent_message(*parent, down, *clock));
        for command in aggregator.poll(*clock) {
            let Command::SendUp(_, frame) = command else { continue };
            for up in wire::decode_up(&wire::encode_up(&frame)) {
                self.coordinator.handle_child_message(*child, up.unwrap(), self.clock);
            }
        }
    }

    fn read_directory(&mut self) -> ClockMarks {
        let marks = self.coordinator.mark_clocks(self.clock);
        (0..self.regionals.len()).for_each(|regional| self.hear_from(regional));
        marks
    }

    /// What is known of a view, for a new batch, once these regionals have replied.
    fn testimony(&mut self, marks: &ClockMarks, replying: &[usize]) -> Testimony {
        let query = self.coordinator.call_witnesses(marks, self.clock);
        replying.iter().for_each(|&regional| self.hear_from(regional));
        self.coordinator.testimony(marks, query)
    }
}

#[test]
fn only_a_clock_that_is_read_after_the_batch_came_confirms_its_view() {
    let mut gateway = Gateway::new(&[HERE, HERE]);
    let marks = gateway.read_directory();
    assert_eq!(gateway.testimony(&marks, &[]), Testimony::Awaited);
    gateway.pass(7);
    assert_eq!(gateway.testimony(&marks, &[1]), Testimony::Confirmed);
    assert_eq!(gateway.testimony(&marks, &[]), Testimony::Awaited);
}

#[test]
fn a_view_from_before_a_freeze_is_refuted_and_the_next_is_confirmed() {
    let mut gateway = Gateway::new(&[ELSEWHERE]);
    let marks = gateway.read_directory();
    gateway.advance(0, 14);
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Lacking);
    let marks = gateway.read_directory();
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Confirmed);
}

#[test]
fn a_new_link_says_nothing_of_an_older_view() {
    let mut gateway = Gateway::new(&[ELSEWHERE]);
    let marks = gateway.read_directory();
    gateway.coordinator.remove_child(gateway.regionals[0].child, gateway.clock);
    gateway.regionals[0] = gateway.dial(ELSEWHERE);
    gateway.read_directory();
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Lacking);
}

#[test]
fn an_aggregator_that_froze_with_the_gateway_confirms_nothing() {
    let mut gateway = Gateway::new(&[HERE, ELSEWHERE]);
    let marks = gateway.read_directory();
    gateway.advance(1, 14);
    gateway.read_directory();
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Lacking);
}

#[test]
fn a_witness_elsewhere_does_not_count_while_it_is_silent() {
    let mut gateway = Gateway::new(&[HERE, ELSEWHERE]);
    let marks = gateway.read_directory();
    assert!(marks.has_witness_elsewhere);
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Awaited);
    gateway.pass(1);
    let marks = gateway.coordinator.mark_clocks(gateway.clock);
    assert!(!marks.has_witness_elsewhere);
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Confirmed);
}

#[test]
fn witnesses_on_the_same_machine_are_never_enough() {
    assert!(!Gateway::new(&[HERE, HERE]).read_directory().has_witness_elsewhere);
}

#[test]
fn an_aggregator_that_was_paused_refutes_no_view() {
    let mut gateway = Gateway::new(&[HERE, HERE]);
    let marks = gateway.coordinator.mark_clocks(gateway.clock);
    gateway.hear_from(0);
    gateway.pass(30);
    gateway.hear_from(1);
    assert_eq!(gateway.testimony(&marks, &[0]), Testimony::Confirmed);
}
