//! A lab that runs the real protocol, and in place of a search only spends its time.

use std::time::{Duration, Instant};

use rand::prelude::*;
use spectra::{Hit, LabId, Outline, Query, score};
use spectramesh_search::*;

use crate::ms;

/// A lab's work, on a machine of speed 1.
#[derive(Clone, Copy)]
pub struct LabCost {
    pub frame: Duration,
    /// With a perfect threshold. With none, it is nearly twice this.
    pub spectrum: Duration,
    /// With one, the lab is silent while it searches, as a thin lab is.
    pub threads: usize,
}

pub struct Lab {
    pub cost: LabCost,
    /// The time that a query spectrum takes on the lab's link, and when that link is free.
    pub link_per_spectrum: Duration,
    pub link_free_at: Option<Instant>,
    pub spectra_received: usize,
    pub turns: Turns,
    access: Access,
}

/// Requests that are searched together, and when the last of them expires.
pub struct Search {
    pub requests: Vec<Request>,
    pub arrival: Instant,
    pub expires: Instant,
    pub gives_way: bool,
}

/// Every query is this one, and every lab holds its bin.
pub fn query() -> Query {
    Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() }
}

pub fn outline() -> Outline {
    let (Query { key, charge, peaks }, mut outline) = (query(), Outline::new(false));
    outline.add(key, charge, || peaks);
    outline
}

pub fn greeting(lab: LabId, cost: u8) -> Vec<Up> {
    let outline = Up::Outline {
        era: Default::default(),
        after: 0,
        through: 1,
        retired: 0,
        outline: outline().into(),
    };
    vec![outline, Up::Routes { version: 0, routes: vec![Route::new(lab, cost)] }]
}

pub fn member(id: LabId) -> Member {
    let (contact, retired) = Default::default();
    let name = format!("lab-{:04}", id.0).into();
    Member {
        id,
        name,
        contact,
        deposits: 1,
        retired,
        history: Default::default(),
        is_confirmed: true,
    }
}

impl Lab {
    pub fn new(cost: LabCost) -> Lab {
        let policy = Policy::for_everyone(Permission::Trusted);
        Lab {
            cost,
            link_per_spectrum: Duration::ZERO,
            link_free_at: None,
            spectra_received: 0,
            turns: Turns::new(cost.threads),
            access: Access { policy, budgets: Budgets::new(u64::MAX, 0, 0) },
        }
    }

    /// What is said at once, and what is searched, with its work.
    pub fn read(
        &mut self,
        link: &mut LeafLink,
        frame: Vec<Down>,
        now: Instant,
    ) -> (Vec<Up>, Vec<(Search, Duration)>) {
        let state = SearchableState {
            hashes: &[[0; 8]; 4096],
            through: 1,
            retired: &[],
            retired_at_least: 0,
            damaged: false,
            era: Some(Default::default()),
            hinted: 0,
            keeps_up: false,
            lease: Lease::default(),
        };
        let actions = link.handle_frame(frame, &state, &mut self.access, now);
        let requests = actions.searches.into_iter().flatten();
        let (apart, rest): (Vec<_>, Vec<_>) =
            requests.partition(|request| self.turns.must_give_way(request, now));
        let groups = [rest].into_iter().chain(apart.into_iter().map(|request| vec![request]));
        let searches = groups.filter_map(|requests| {
            let work = requests.iter().map(|request| self.work(request)).sum();
            let expires = requests.iter().map(|it| now + ms(it.budget_ms.into())).max()?;
            Some((Search { requests, arrival: now, expires, gives_way: false }, work))
        });
        (actions.replies, searches.collect())
    }

    /// The weaker a threshold, the more candidates must be scored.
    fn work(&self, request: &Request) -> Duration {
        if request.budget_ms == 0 {
            return Duration::ZERO;
        }
        let threshold = request.entries.pack().entry(0).threshold;
        let weakness = 1.0 - f64::from(threshold) / f64::from(score::PERFECT);
        (self.cost.spectrum * request.entries.len() as u32).mul_f64(1.0 + 0.9 * weakness.sqrt())
    }
}

impl Search {
    /// Gives way from now on if all its researchers must. Returns what the leaf is then told.
    pub fn give_way_if_due(&mut self, turns: &Turns, queue: Duration, now: Instant) -> Vec<Up> {
        if self.gives_way || !self.requests.iter().all(|it| turns.must_give_way(it, now)) {
            return Vec::new();
        }
        self.gives_way = true;
        let queue_ms = queue.as_millis() as u16;
        self.requests.iter().map(|request| Up::GaveWay { id: request.id, queue_ms }).collect()
    }

    /// Only a first wave finds hits: k for the first spectrum, with even scores. So the threshold
    /// from n labs falls short of a perfect one by about one part in n.
    pub fn replies(&self, now: Instant, random: &mut StdRng) -> Vec<Up> {
        let replies = self.requests.iter().map(|request| {
            if now >= self.arrival + ms(request.budget_ms.into()) {
                return Reply::refusing(request, Reason::Deadline);
            }
            let lab = request.targets[0].ordinal;
            let outcomes = [(lab, Outcome::Covered)].into();
            let mut reply = Reply { id: request.id, outcomes, ..Reply::default() };
            for index in 0..if request.is_first_wave { request.params.options.k } else { 0 } {
                let hit = Hit {
                    score: random.random_range(1..score::PERFECT),
                    lab,
                    deposit: 1,
                    index: index.into(),
                    peptide: format!("P{lab}.{index}").into(),
                    charge: 2,
                    precursor_mz: 500.0,
                    matched_peaks: 1,
                    usi: None,
                };
                reply.hits.push(0, (&hit).into());
            }
            reply
        });
        replies.map(Up::Reply).collect()
    }
}
