//! Work with a long deadline may queue for longer, but behind the others'.

use crate::federation::{Federation, Shape};
use crate::machine::Machine;
use crate::{LARGE_SPREAD, ms, seed, us};

#[test]
fn a_researcher_with_a_long_deadline_takes_no_slow_lab_from_the_others() {
    for (cut_off, is_link) in [(2500, true), (2500, false), (30_000, true), (30_000, false)] {
        let mut federation = Federation::new(Shape { labs: 24, ..LARGE_SPREAD }, seed());
        let node = federation.labs[0];
        // It can serve about 40 batches a second.
        match is_link {
            true => federation.mesh.lab(node).link_per_spectrum = us(250),
            false => federation.move_to(&[node], Machine::new(1, 0.15)),
        }
        (federation.greedy_rate, federation.greedy_cut_off) = (80.0, ms(cut_off));
        // The others come so seldom that no cut could be steered by them.
        let batches = federation.offer(1.0, ms(60_000));
        federation.offer(1.0, ms(cut_off));
        let (_, others) = federation.record(batches, 1.0).split();
        assert!(others.good() >= 0.95, "{cut_off} ms, {is_link}: {others}");
    }
}
