//! When a gateway guesses thresholds, and for which labs.

use std::time::{Duration, Instant};

use rand::prelude::*;
use spectra::{Bins, Hit, LabId, Query};
use spectramesh_search::*;

const LABS: u16 = 32;
const REGIONS: u16 = 4;

/// A gateway, and regions that the test plays. The first is near, and each other is 80 ms farther.
struct Mesh {
    gateway: Coordinator,
    view: View,
    random: StdRng,
    now: Instant,
    /// The score of ten hits in a near lab, and in a far one.
    scores: [u32; 2],
}

/// What one batch was like.
struct Seen {
    asked_at_once: Vec<u16>,
    guess: u32,
    was_repaired: bool,
}

impl Mesh {
    fn new(scores: [u32; 2]) -> Mesh {
        let (mut gateway, mut view) = (Coordinator::new(Tuning::default()), View::default());
        let mut now = Instant::now();
        for region in 0..REGIONS {
            let child = gateway.add_child(ChildKind::Aggregator, now);
            let labs = (region..LABS).step_by(REGIONS.into());
            let routes = labs.map(|lab| Route::new(LabId(lab.into()), 0)).collect();
            gateway.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            now += Duration::from_millis(80) * region.into();
            gateway.handle_child_message(child, Up::Pong(0), now);
        }
        for lab in 0..LABS {
            let (id, name, contact) =
                (LabId(lab.into()), format!("lab-{lab:02}").into(), "".into());
            let (history, retired) = Default::default();
            view.add_bins(id, &Bins::all());
            view.set_member(Member {
                id,
                name,
                contact,
                deposits: 1,
                history,
                retired,
                is_confirmed: true,
            });
        }
        Mesh { gateway, view, random: StdRng::seed_from_u64(1), now, scores }
    }

    fn search(&mut self, researcher: &str, selection: &Selection) -> Seen {
        let queries = Vec::from_iter((0..50).map(|_| {
            let peaks = [(self.random.random_range(200_000..201_000), 255)].into_iter().collect();
            Query { key: 50_025_000, charge: 2, peaks }
        }));
        let params = BatchParams { researcher: researcher.into(), ..BatchParams::default() };
        let batch = self.view.route(params, PackedBatch::new(&queries), selection);
        self.gateway.submit(batch, self.now + Duration::from_millis(930), self.now);
        let mut seen = Seen { asked_at_once: Vec::new(), guess: 0, was_repaired: false };
        for step in 0..10 {
            for command in self.gateway.poll(self.now) {
                let Command::SendDown(child, frame) = command else { panic!("a reply is invalid") };
                for message in frame {
                    let Down::Request(request) = message else { continue };
                    if step == 0 {
                        seen.asked_at_once.extend(request.targets.iter().map(|it| it.ordinal));
                        seen.guess = request.entries.pack().entry(0).threshold;
                    }
                    seen.was_repaired |= request.params.is_repeat;
                    let reply = Up::Reply(self.reply_to(&request));
                    self.gateway.handle_child_message(child, reply, self.now);
                }
            }
        }
        let (_, answer) = self.gateway.take_answers().pop().unwrap();
        assert_eq!(answer.hits.iter().filter(|(_, hit)| hit.score == self.scores[1]).count(), 500);
        seen
    }

    fn reply_to(&self, request: &Request) -> Reply {
        let (mut reply, lab) = (Reply::covering(request), request.targets[0].ordinal);
        let score = self.scores[usize::from(lab % REGIONS > 0)];
        for entry in request.entries.pack().iter().filter(|entry| entry.threshold <= score) {
            for index in 0..10 {
                let (peptide, usi) = (format!("PEP{index}").as_str().into(), None);
                let (deposit, charge, precursor_mz, matched_peaks) = (1, 2, 500.25, 1);
                let hit = Hit {
                    score,
                    lab,
                    deposit,
                    index,
                    peptide,
                    charge,
                    precursor_mz,
                    matched_peaks,
                    usi,
                };
                reply.hits.push(entry.number, (&hit).into());
            }
        }
        reply
    }

    /// Batches of three researchers in turn.
    fn search_often(&mut self, batches: usize) -> Vec<Seen> {
        let researchers = ["ada", "bo", "cy"].into_iter().cycle().take(batches);
        researchers.map(|researcher| self.search(researcher, &Selection::default())).collect()
    }
}

#[test]
fn all_labs_go_at_once_where_guesses_are_as_high_as_a_waves_thresholds() {
    let seen = Mesh::new([200_000, 300_000]).search_often(200);
    assert_eq!((seen[0].guess, seen[0].asked_at_once.len()), (0, 4));
    let is_quick = |it: &&Seen| it.guess > 100_000 && it.asked_at_once.len() == LABS.into();
    assert!((95..100).contains(&seen[100..].iter().filter(is_quick).count()));
    assert!(seen.iter().all(|it| !it.was_repaired));
}

#[test]
fn only_the_farthest_do_where_a_wave_gives_much_more() {
    let mut mesh = Mesh::new([0, 0]);
    for turn in 0..60 {
        mesh.scores = [[600_000; 2], [100_000; 2]][usize::from(turn % 4 == 0)];
        mesh.search_often(3);
    }
    let Seen { asked_at_once, guess, .. } = mesh.search("ada", &Selection::default());
    let in_region = |region| asked_at_once.iter().filter(|&lab| lab % REGIONS == region).count();
    assert_eq!([0, 1, 2, 3].map(in_region), [4, 0, 0, 8]);
    assert!((1..=100_000).contains(&guess));
}

#[test]
fn guesses_stop_costing_repairs_when_the_scores_fall_and_come_back_later() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    mesh.search_often(400);
    mesh.scores = [60_000, 90_000];
    let seen = mesh.search_often(800);
    assert!((1..80).contains(&seen.iter().filter(|it| it.was_repaired).count()));
    assert!(seen[700..].iter().all(|it| it.guess > 0));
}

#[test]
fn nothing_is_guessed_from_one_researchers_batches_or_from_those_that_spare_a_lab() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    let without_one = Selection { exclude_labs: ["lab-01".into()].into(), ..Selection::default() };
    for _ in 0..100 {
        mesh.search("ada", &Selection::default());
        mesh.search("bo", &without_one);
    }
    assert_eq!(mesh.search("cy", &Selection::default()).guess, 0);
}
