use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::priority;
use crate::overload::priority::Priority;
use crate::overload::shedding::{LabShedder, LeafShedder, Offer};
use crate::tuning::ms;

const BUDGET: Duration = ms(600);

/// A leaf whose labs each reply after a time of their own, however much they are sent.
struct Leaf {
    shedder: LeafShedder,
    labs: Vec<(LabShedder, VecDeque<(Instant, u64)>)>,
    batches: u32,
    /// What the leaf last told the tier above.
    shared_delay: f64,
    now: Instant,
}

impl Leaf {
    fn new(labs: usize) -> Leaf {
        let labs = (0..labs).map(|_| Default::default()).collect();
        let (shedder, now) = (LeafShedder::default(), Instant::now());
        Leaf { shedder, labs, batches: 0, shared_delay: 0.0, now }
    }

    /// Only the labs that have a time, in milliseconds, are wanted. Returns the share that each was
    /// sent, of 100 batches a second.
    fn run(&mut self, reply_after: &[u64], length: Duration) -> Vec<f64> {
        let (steps, mut sent) = (length.as_millis() as u32 / 10, vec![0; reply_after.len()]);
        for _ in 0..steps {
            (self.now, self.batches) = (self.now + ms(10), self.batches + 1);
            let (now, priority) = (self.now, priority(self.batches));
            let offer = Offer {
                id: self.batches.into(),
                researcher: 0,
                priority,
                budget: BUDGET,
                spectra: 1,
            };
            self.shedder.note_work(priority, 1.0, now);
            for (place, (lab, replies)) in self.labs.iter_mut().enumerate() {
                if place < sent.len() && self.shedder.admit(lab, offer, now, now) {
                    replies.push_back((now + ms(reply_after[place]), offer.id));
                    sent[place] += 1;
                }
                while let Some((_, id)) = replies.pop_front_if(|(due, _)| *due <= now) {
                    lab.handle_reply(id, now);
                }
            }
            let labs = self.labs.iter_mut().map(|(lab, _)| lab);
            self.shared_delay = self.shedder.steer(labs, now).delay();
        }
        sent.into_iter().map(|sent| f64::from(sent) / f64::from(steps)).collect()
    }

    fn patience(&self) -> Option<f64> {
        self.shedder.patience(&self.labs[0].0)
    }
}

#[test]
fn labs_that_are_no_longer_wanted_do_not_hide_a_shared_delay() {
    let mut leaf = Leaf::new(12);
    leaf.run(&[0; 12], ms(1000));
    leaf.run(&[0; 4], ms(3000));
    leaf.run(&[200; 4], ms(400));
    assert!(leaf.shared_delay > 0.25, "{}", leaf.shared_delay);
}

#[test]
fn a_slow_lab_does_not_pass_for_a_delay_that_its_leaf_shares() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[400, 20, 20, 20, 20], ms(1500));
    assert!(leaf.shared_delay < 0.05, "{}", leaf.shared_delay);
}

#[test]
fn a_lab_that_is_far_behind_stops_counting_as_shared_before_it_is_cut() {
    for late in [250, 300, 350] {
        let mut leaf = Leaf::new(5);
        assert_eq!(leaf.run(&[late, 30, 30, 30, 30], ms(1500))[0], 1.0);
        assert!(leaf.shared_delay < 0.06, "{}", leaf.shared_delay);
        assert_eq!(leaf.run(&[late, 30, 30, 30, 30], ms(1000))[0], 1.0);
    }
}

#[test]
fn one_lab_that_has_just_fallen_behind_hardly_raises_the_shared_delay() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[400, 10, 10, 10, 10], ms(600));
    assert!(leaf.shared_delay < 0.15, "{}", leaf.shared_delay);
}

#[test]
fn a_slow_lab_is_not_excused_by_one_other_that_is_as_late() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[400, 20, 20, 20, 20], ms(4000));
    let shares = leaf.run(&[160, 160, 40, 40, 40], ms(10_000));
    assert!(shares[0] < 0.5 && shares[1] == 1.0, "{shares:?}");
}

#[test]
fn a_lab_that_was_as_late_as_another_before_its_cut_loses_it_once_that_is_so_again() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[160, 160, 40, 40, 40], ms(15_000));
    assert!(leaf.run(&[600, 160, 40, 40, 40], ms(4000))[0] < 0.9);
    leaf.run(&[160, 160, 40, 40, 40], ms(5000));
    assert_eq!(leaf.patience(), None);
    assert_eq!(leaf.run(&[160, 160, 40, 40, 40], ms(10_000))[0], 1.0);
}

#[test]
fn a_large_lab_that_keeps_up_again_soon_gets_all_its_work() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[400, 0, 0, 0, 0], ms(3000));
    leaf.run(&[60, 0, 0, 0, 0], ms(5000));
    assert_eq!(leaf.run(&[60, 0, 0, 0, 0], ms(1000))[0], 1.0);
}

#[test]
fn a_leaf_that_stood_by_for_slow_labs_does_not_shed_the_others_when_it_takes_over() {
    let mut leaf = Leaf::new(20);
    leaf.run(&[400; 2], ms(10_000));
    assert!(leaf.run(&[0; 20], ms(1000))[19] > 0.95);
}

#[test]
fn the_more_labs_are_slow_the_less_each_is_waited_for_but_never_not_at_all() {
    let [one, two, many] = [1, 2, 20].map(|slow| {
        let mut leaf = Leaf::new(60);
        let times: Vec<u64> = (0..60).map(|lab| if lab < slow { 400 } else { 0 }).collect();
        leaf.run(&times, ms(2000));
        leaf.patience().unwrap()
    });
    assert!(one > two && two >= many && many >= 0.2, "{one}, {two}, {many}");
}

/// Its work would go to its other leaf, which does not know that it is slow.
#[test]
fn a_slow_lab_keeps_its_leaf_through_a_short_silence_only() {
    let mut leaf = Leaf::new(3);
    leaf.run(&[400, 0, 0], ms(3000));
    leaf.run(&[60_000, 0, 0], ms(3000));
    let suspect_at = leaf.labs[0].0.excused_silence(leaf.now).unwrap().1;
    assert!((ms(1000)..=ms(2000)).contains(&(suspect_at - leaf.now)));
}

#[test]
fn a_lab_that_has_a_cut_only_for_its_silence_is_soon_suspect() {
    let (mut leaf, last_heard) = (Leaf::new(3), Instant::now());
    leaf.run(&[60_000, 0, 0], ms(2500));
    assert!(leaf.labs[0].0.excused_silence(last_heard).unwrap().1 < leaf.now);
}

#[test]
fn a_lab_without_a_cut_is_excused_only_while_it_owes_old_work_with_a_long_deadline() {
    let due = Instant::now();
    let is_excused = [(9600, 1000), (9600, 100), (600, 1000)].map(|(budget, heard_after)| {
        let offer =
            Offer { id: 1, researcher: 0, priority: priority(1), budget: ms(budget), spectra: 1 };
        let mut lab = LabShedder::default();
        lab.add_pending(vec![(offer, due)], false);
        lab.excused_silence(due + ms(heard_after)).is_some()
    });
    assert_eq!(is_excused, [true, false, false]);
}

#[test]
fn silence_is_no_delay_that_labs_share() {
    let mut leaf = Leaf::new(5);
    leaf.run(&[60_000; 5], ms(500));
    assert_eq!(leaf.shared_delay, 0.0);
}

#[test]
fn a_request_is_taken_for_lost_only_once_a_later_ping_has_come_back() {
    let mut leaf = Leaf::new(1);
    leaf.run(&[60_000], ms(10_000));
    // This ping waited behind the requests.
    leaf.labs[0].0.handle_pong(ms(9000), leaf.now);
    assert_eq!(leaf.run(&[0], ms(20_000)), [0.0]);
    leaf.labs[0].1.clear();
    leaf.labs[0].0.handle_pong(ms(0), leaf.now);
    leaf.run(&[0], ms(10_000));
    assert_eq!(leaf.run(&[0], ms(1000)), [1.0]);
}

#[test]
fn a_delay_is_remembered_between_requests_for_as_long_as_its_queue_would_last() {
    let mut leaf = Leaf::new(1);
    leaf.run(&[200], ms(10));
    leaf.run(&[], ms(220));
    assert!(leaf.shared_delay > 0.25, "{}", leaf.shared_delay);
    leaf.run(&[], ms(200));
    assert!(leaf.shared_delay > 0.25, "it fades between two frames");
    leaf.run(&[], ms(200));
    assert_eq!(leaf.shared_delay, 0.0);
}

/// The share of its time for which a lab works that could search a third of what it allows.
fn utilisation(declined_of_ten: u64) -> f64 {
    let (mut leaf, start) = (Leaf::new(3), Instant::now());
    let search_time = ms(60) / (10 - declined_of_ten) as u32;
    let (mut free_at, mut worked) = (start, Duration::ZERO);
    for id in 0..15_000 {
        let now = start + ms(2 * id);
        let offer =
            Offer { id, researcher: 0, priority: priority(id as u32), budget: ms(900), spectra: 1 };
        leaf.shedder.note_work(offer.priority, 1.0, now);
        for (place, (lab, replies)) in leaf.labs.iter_mut().enumerate() {
            while let Some((at, id)) = replies.pop_front_if(|(at, _)| *at <= now) {
                lab.handle_reply(id, at);
            }
            if !leaf.shedder.admit(lab, offer, now, now) {
                continue;
            }
            if place > 0 || id % 10 < declined_of_ten {
                lab.handle_reply(id, now);
            } else {
                free_at = free_at.max(now) + search_time;
                replies.push_back((free_at, id));
                worked += search_time * u32::from(id >= 5000);
            }
        }
        leaf.shedder.steer(leaf.labs.iter_mut().map(|(lab, _)| lab), now);
        assert!(id < 5000 || free_at < now + ms(900), "declines passed for an idle lab");
    }
    worked.div_duration_f64(ms(20_000))
}

#[test]
fn requests_that_a_slow_lab_declines_take_none_of_its_capacity() {
    let shares = [0, 8].map(utilisation);
    assert!(shares.iter().all(|&share| share > 0.9), "{shares:?}");
}

/// How many of 100 requests that come at once are sent to the first lab, above any cut.
fn sent_of_a_burst(leaf: &mut Leaf) -> usize {
    let (lab, now) = (&mut leaf.labs[0].0, leaf.now);
    let priority = Priority::of(9.0);
    let offer = |id| Offer { id, researcher: 0, priority, budget: BUDGET, spectra: 1 };
    (1 << 20..).take(100).filter(|&id| leaf.shedder.admit(lab, offer(id), now, now)).count()
}

#[test]
fn a_burst_is_held_to_a_slow_labs_pace_even_after_its_cut_until_the_lab_keeps_up() {
    let [never_slow, under_cut, stood_by, recovered] =
        [(0, 0, 0), (400, 0, 0), (400, 60, 0), (400, 60, 2)].map(|(late, idle_s, prompt_s)| {
            let mut leaf = Leaf::new(3);
            leaf.run(&[late, 0, 0], ms(2000));
            leaf.run(&[], ms(1000 * idle_s));
            leaf.run(&[0; 3], ms(1000 * prompt_s));
            assert_eq!(leaf.patience().is_some(), (late, idle_s) == (400, 0));
            sent_of_a_burst(&mut leaf)
        });
    assert_eq!([never_slow, recovered], [100; 2]);
    assert!(
        [under_cut, stood_by].iter().all(|sent| (1..50).contains(sent)),
        "{under_cut}, {stood_by}"
    );
}
