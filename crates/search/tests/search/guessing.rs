//! When a gateway guesses thresholds, and for which labs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use spectra::{Bins, Hit, LabId, Query};
use spectramesh_search::*;

const LABS: u16 = 32;
const REGIONS: u16 = 4;
/// What a region takes beyond its round trip, in milliseconds.
const SEARCH_MS: u64 = 100;

/// A gateway, and regions that the test plays. The first is near, and each other is 80 ms farther.
struct Mesh {
    gateway: Coordinator,
    /// Each with the time at which it connected.
    regions: Vec<(ChildId, Instant)>,
    view: View,
    random: StdRng,
    now: Instant,
    /// The score of ten hits in a near lab, and in a far one.
    scores: [u32; 2],
    /// How long requests wait at the labs.
    queue_ms: u64,
    /// What the first request to the near region takes on top.
    wave_late_ms: u64,
    spectra: usize,
    /// This lab is overloaded.
    sheds: Option<u16>,
}

/// What one batch was like.
struct Seen {
    /// For each lab: after how many milliseconds it was first asked, and with which threshold.
    asked: BTreeMap<u16, (u64, u32)>,
    guess: u32,
    was_repaired: bool,
    took_ms: u64,
}

impl Seen {
    fn far_regions(&self) -> [(u64, u32); 3] {
        [1, 2, 3].map(|lab| self.asked[&lab])
    }
}

fn routes_of(region: u16) -> Vec<Route> {
    (region..LABS).step_by(REGIONS.into()).map(|lab| Route::new(LabId(lab.into()), 0)).collect()
}

impl Mesh {
    fn new(scores: [u32; 2]) -> Mesh {
        let (mut gateway, mut view) = (Coordinator::new(Tuning::default()), View::default());
        let (mut now, mut regions) = (Instant::now(), Vec::new());
        for region in 0..REGIONS {
            let child = gateway.add_child(ChildKind::Aggregator, now);
            regions.push((child, now));
            let routes = routes_of(region);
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
        let random = StdRng::seed_from_u64(1);
        Mesh {
            gateway,
            regions,
            view,
            random,
            now,
            scores,
            queue_ms: 0,
            wave_late_ms: 0,
            spectra: 50,
            sheds: None,
        }
    }

    fn search(&mut self, researcher: &str, selection: &Selection) -> Seen {
        let queries = Vec::from_iter((0..self.spectra).map(|_| {
            let peaks = [(self.random.random_range(200_000..201_000), 255)].into_iter().collect();
            Query { key: 50_025_000, charge: 2, peaks }
        }));
        let params = BatchParams { researcher: researcher.into(), ..BatchParams::default() };
        let batch = self.view.route(params, PackedBatch::new(&queries), selection);
        self.gateway.submit(batch, self.now + Duration::from_millis(930), self.now);
        let (mut asked, mut was_repaired) = (BTreeMap::new(), false);
        let mut coming: Vec<(u64, ChildId, Up)> = Vec::new();
        for took_ms in (0..).step_by(10) {
            for (_, child, message) in coming.extract_if(.., |(due, ..)| *due <= took_ms) {
                self.gateway.handle_child_message(child, message, self.now);
            }
            self.report_queues();
            for command in self.gateway.poll(self.now) {
                let Command::SendDown(child, frame) = command else { panic!("a reply is invalid") };
                for message in frame {
                    let Down::Request(request) = message else { continue };
                    for target in &request.targets {
                        let threshold = request.entries.pack().entry(0).threshold;
                        asked.entry(target.ordinal).or_insert((took_ms, threshold));
                    }
                    was_repaired |= request.params.is_repeat;
                    let region = u64::from(request.targets[0].ordinal % REGIONS);
                    let late = if region + took_ms == 0 { self.wave_late_ms } else { 0 };
                    let trip = 80 * region + SEARCH_MS + self.queue_ms + late;
                    coming.push((took_ms + trip, child, Up::Reply(self.reply_to(&request))));
                }
            }
            if let Some((_, answer)) = self.gateway.take_answers().pop() {
                let best = answer.hits.iter().filter(|(_, hit)| hit.score == self.scores[1]);
                assert_eq!(
                    (best.count(), answer.missing.len()),
                    (10 * self.spectra, selection.exclude_labs.len() + self.sheds.iter().len())
                );
                let guess = asked.values().min().unwrap().1;
                return Seen { asked, guess, was_repaired, took_ms };
            }
            self.now += Duration::from_millis(10);
        }
        unreachable!()
    }

    fn report_queues(&mut self) {
        for (region, &(child, connected)) in self.regions.iter().enumerate() {
            let delay = self.queue_ms * 1000 / 600;
            let bytes = postcard::to_allocvec(&(delay as u16, 0u16, LABS / REGIONS, 0i16)).unwrap();
            let backlog = Up::Backlog(postcard::from_bytes(&bytes).unwrap());
            let sent = self.now - Duration::from_millis(80) * region as u32;
            let pong = Up::Pong((sent - connected).as_micros() as u64);
            self.gateway.handle_child_frame(child, vec![pong, backlog], self.now);
        }
    }

    fn reply_to(&self, request: &Request) -> Reply {
        let (mut reply, lab) = (Reply::covering(request), request.targets[0].ordinal);
        for (_, outcome) in reply.outcomes.iter_mut().filter(|it| Some(it.0) == self.sheds) {
            *outcome = Outcome::Missing(Reason::Overloaded);
        }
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

/// Its guesses are near 0.1, and its next wave will give 0.6.
fn mesh_whose_wave_gives_much_more() -> Mesh {
    let mut mesh = Mesh::new([0, 0]);
    for turn in 0..60 {
        mesh.scores = [[600_000; 2], [100_000; 2]][usize::from(turn % 4 == 0)];
        mesh.search_often(3);
    }
    mesh
}

#[test]
fn among_idle_labs_no_batch_takes_longer_than_its_farthest_lab() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    // The gateway itself must first have seen that the labs are idle.
    assert_eq!(mesh.search("bo", &Selection::default()).took_ms, 440);
    (0..20).for_each(|_| drop(mesh.search("bo", &Selection::default())));
    let seen = Vec::from_iter((0..200).map(|_| mesh.search("ada", &Selection::default())));
    assert_eq!(seen[0].far_regions(), [(100, 200_000), (0, 0), (0, 0)]);
    assert!(seen[100..].iter().all(|it| it.guess > 100_000));
    assert!(seen.iter().all(|it| it.took_ms == 340 && !it.was_repaired));
}

#[test]
fn idle_labs_wait_for_the_wave_only_if_they_have_the_time_to_spare() {
    let seen = mesh_whose_wave_gives_much_more().search("ada", &Selection::default());
    assert_eq!(seen.far_regions(), [(100, 600_000), (0, seen.guess), (0, seen.guess)]);
    assert!((1..=100_000).contains(&seen.guess));
}

#[test]
fn a_late_wave_holds_no_lab_back_beyond_that_time() {
    let mut mesh = mesh_whose_wave_gives_much_more();
    mesh.wave_late_ms = 130;
    let seen = mesh.search("ada", &Selection::default());
    assert_eq!((seen.far_regions()[0], seen.took_ms), ((160, seen.guess), 340));
}

#[test]
fn busy_labs_all_wait_for_the_wave_with_or_without_guesses() {
    for (queue_ms, spectra) in [(80, 100), (130, 100), (80, 2)] {
        let mut mesh = mesh_whose_wave_gives_much_more();
        (mesh.queue_ms, mesh.spectra) = (queue_ms, spectra);
        let learnt = mesh.search_often(20).pop().unwrap();
        let first = mesh.search("di", &Selection::default());
        assert!(learnt.guess > 0 && first.guess == 0);
        for seen in [learnt, first] {
            assert_eq!(seen.far_regions(), [(SEARCH_MS + queue_ms, 600_000); 3]);
            assert_eq!(seen.took_ms, 340 + SEARCH_MS + 2 * queue_ms);
            assert!(!seen.was_repaired);
        }
    }
}

#[test]
fn a_far_lab_that_has_shed_a_batch_waits_for_the_wave_and_its_neighbours_do_not() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    (0..20).for_each(|_| drop(mesh.search("bo", &Selection::default())));
    mesh.sheds = Some(7);
    mesh.search("bo", &Selection::default());
    mesh.sheds = None;
    let seen = mesh.search("ada", &Selection::default());
    assert_eq!([seen.asked[&7], seen.asked[&11]], [(100, 200_000), (0, 0)]);
    (0..80).for_each(|_| drop(mesh.search("bo", &Selection::default())));
    assert_eq!(mesh.search("cy", &Selection::default()).asked[&7], (0, 0));
}

#[test]
fn nothing_is_learnt_from_the_hits_of_a_lab_that_declines_some_researchers() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    let mut routes = routes_of(1);
    routes[0].guard = GuardedSearches::Any;
    mesh.gateway.handle_child_message(
        mesh.regions[1].0,
        Up::Routes { version: 1, routes },
        mesh.now,
    );
    assert!(mesh.search_often(200).iter().all(|it| it.guess == 0));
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
fn nothing_is_guessed_from_anothers_batches_or_from_those_that_spare_a_lab() {
    let mut mesh = Mesh::new([200_000, 300_000]);
    let without_one = Selection { exclude_labs: ["lab-01".into()].into(), ..Selection::default() };
    for _ in 0..100 {
        mesh.search("ada", &Selection::default());
        mesh.search("bo", &without_one);
    }
    assert_eq!(["bo", "cy"].map(|it| mesh.search(it, &Selection::default()).guess), [0, 0]);
}

#[test]
fn no_guess_depends_on_another_researchers_scores() {
    let guesses_beside = |other_scores: [[u32; 2]; 2]| {
        let mut mesh = Mesh::new([0, 0]);
        Vec::from_iter((0..100).map(|turn| {
            mesh.scores = other_scores[turn / 50];
            mesh.search("bo", &Selection::default());
            mesh.scores = [200_000, 300_000];
            mesh.search("ada", &Selection::default()).guess
        }))
    };
    let guesses = guesses_beside([[500_000, 600_000]; 2]);
    assert!(guesses[99] > 100_000);
    assert_eq!(guesses, guesses_beside([[200_000, 250_000], [60_000, 90_000]]));
}
