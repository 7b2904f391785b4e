//! Light researchers who together send twice what the labs' links carry, in batches of any size.

use std::time::Duration;

use crate::federation::{Federation, Shape};
use crate::record::Record;
use crate::{LARGE_SPREAD, seed};

/// The batches a second that the crowd sends.
const RATE: usize = 50;

/// The batches from 10 to 50 s of a crowd at so many gateways. One in 23 has the `other` size, and
/// those come first.
fn observe(gateways: usize, size: usize, other: usize) -> (Record, Record) {
    let mut federation = Federation::new(Shape { labs: 24, ..LARGE_SPREAD }, seed());
    let gap = Duration::from_secs(1) / RATE as u32;
    for &node in &federation.labs {
        federation.mesh.lab(node).link_per_spectrum = 2 * gap / size as u32;
    }
    for number in 0..52 * RATE {
        let is_other = number % 23 == 0;
        let (researcher, size) =
            if is_other { (200 + number % 8, other) } else { (number % 200, size) };
        federation.send_as(8 * researcher + researcher % gateways, size, is_other);
        federation.offer(1e-9, gap.mul_f64(0.5 + (number * 37 % 101) as f64 / 100.0));
    }
    let (others, crowd) = federation.record(10 * RATE..50 * RATE, 1e-9).split();
    println!("{gateways} gateways, {size} spectra: {crowd}\n{other} spectra: {:.3}", others.good());
    (others, crowd)
}

/// N13.
#[test]
fn a_crowd_of_small_batches_is_refused_and_not_answered_in_part() {
    let scenes = [(1, 1), (1, 2), (1, 5), (2, 2), (2, 10), (8, 2)];
    let crowds = scenes.map(|(gateways, size)| observe(gateways, size, size).1);
    assert!(crowds.iter().all(|it| it.good() + it.refused() >= 0.95 && it.good() >= 0.35));
}

/// N12.
#[test]
fn larger_batches_get_about_the_share_of_the_crowd_that_they_are_in() {
    let shares = [(10, 11), (10, 20), (5, 10), (10, 40)].map(|(size, other)| {
        let (others, crowd) = observe(1, size, other);
        (1.0 - others.refused()) / (1.0 - crowd.refused())
    });
    assert!(shares.iter().all(|&share| share >= 0.7), "{shares:.2?}");
}
