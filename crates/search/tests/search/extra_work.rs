//! The bounds on what a node does beyond its ordinary work, and on what it holds.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Outline, PrecursorTolerance, Query};
use spectramesh_search::*;

pub const LABS: u16 = 50;
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// An aggregator, whose children say only what a test has them say.
pub struct Node {
    aggregator: Aggregator,
    parent: ParentId,
    children: Vec<ChildId>,
    /// What each child has been sent.
    sent: Vec<VecDeque<Down>>,
    replies: Vec<Reply>,
    start: Instant,
    now: Instant,
}

impl Node {
    pub fn new(children: Vec<(ChildKind, Vec<Route>)>) -> Node {
        let (now, mut aggregator) = (Instant::now(), Aggregator::new(Tuning::default()));
        let (parent, sent) = (aggregator.add_parent(now), vec![VecDeque::new(); children.len()]);
        let children = children.into_iter().map(|(kind, routes)| {
            let child = aggregator.add_child(kind, now);
            aggregator.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            aggregator.handle_child_message(child, Up::Pong(0), now);
            child
        });
        let children = children.collect();
        Node { aggregator, parent, children, sent, replies: Vec::new(), start: now, now }
    }

    /// With the first and the second leaf of the same labs.
    pub fn regional() -> Node {
        Node::regional_with_costs([0, 1])
    }

    fn regional_with_costs(costs: [u8; 2]) -> Node {
        let routes = |cost| (0..LABS).map(|lab| Route::new(LabId(lab.into()), cost)).collect();
        Node::new(costs.map(|cost| (ChildKind::Aggregator, routes(cost))).into())
    }

    /// With one lab, which holds the query.
    fn leaf() -> Node {
        Node::leaf_of_nodes(1)
    }

    pub fn leaf_of_nodes(nodes: usize) -> Node {
        let mut leaf =
            Node::new(vec![(ChildKind::Lab(LabId(0)), vec![Route::new(LabId(0), 0)]); nodes]);
        let (Query { key, charge, .. }, mut outline) = (query(), Outline::new(true));
        outline.add(key, charge, || [(200_000, 255)].into_iter().collect());
        leaf.hear(
            0,
            Up::Outline {
                era: Default::default(),
                after: 0,
                through: 1,
                retired: 0,
                outline: outline.into(),
            },
        );
        leaf
    }

    pub fn ask(&mut self, request: Request) {
        self.aggregator.handle_parent_message(self.parent, Down::Request(request), self.now);
        self.poll();
    }

    pub fn hear(&mut self, child: usize, message: Up) {
        self.aggregator.handle_child_message(self.children[child], message, self.now);
        self.poll();
    }

    fn poll(&mut self) {
        for command in self.aggregator.poll(self.now) {
            match command {
                Command::SendDown(id, frame) => {
                    let child = self.children.iter().position(|&child| child == id).unwrap();
                    let is_news = |down: &Down| !matches!(down, Down::Timestamp { .. });
                    self.sent[child].extend(frame.into_iter().filter(is_news));
                }
                Command::SendUp(_, frame) => {
                    for message in frame {
                        let Up::Reply(reply) = message else { continue };
                        self.replies.push(reply);
                    }
                }
                Command::Disconnect(_) => panic!("every child is honest"),
            }
        }
    }

    /// Every 10 ms, each child that has a lag sends a pong that is so late.
    pub fn run_for(&mut self, length: Duration, lags: &[Option<Duration>]) {
        let end = self.now + length;
        while self.now < end {
            self.now += ms(10);
            for (child, lag) in lags.iter().enumerate() {
                let Some(lag) = *lag else { continue };
                let timestamp = (self.now - self.start).saturating_sub(lag).as_micros() as u64;
                self.hear(child, Up::Pong(timestamp));
            }
            self.poll();
        }
    }

    /// The first child gives this outcome for so many labs of its oldest request.
    pub fn answer(&mut self, labs: u16, outcome: Outcome) {
        let Some(Down::Request(Request { id, .. })) = self.sent[0].pop_front() else { panic!() };
        let outcomes = (0..labs).map(|lab| (lab, outcome)).collect();
        self.hear(0, Up::Reply(Reply { id, outcomes, ..Reply::default() }));
    }

    /// The labs that a child has been asked for, and has not answered.
    pub fn owed_by(&self, child: usize) -> usize {
        let labs = |down: &Down| if let Down::Request(it) = down { it.targets.len() } else { 0 };
        self.sent[child].iter().map(labs).sum()
    }
}

fn query() -> Query {
    let peaks = [(200_000, 255), (700_000, 255)].into_iter().collect();
    Query { key: 50_000_000, charge: 2, peaks }
}

pub fn request(labs: u16, spectra: usize) -> Request {
    let pin = Pin { deposits: 1, retired: 0, after: 0 };
    Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: Arc::default(),
        targets: (0..labs).map(|lab| Target::new(LabId(lab.into()), lab, pin)).collect(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&vec![query(); spectra]))),
    }
}

#[test]
fn a_leafs_verdict_stands_as_soon_as_its_twin_calls_the_lab_late() {
    let (mut regional, stalled) = (Node::regional(), Outcome::Missing(Reason::Stalled));
    regional.ask(request(1, 1));
    let said = [(0, Outcome::Late), (0, stalled), (1, Outcome::Late)].map(|(leaf, outcome)| {
        let Some(&Down::Request(Request { id, .. })) = regional.sent[leaf].front() else {
            panic!()
        };
        regional.hear(
            leaf,
            Up::Reply(Reply { id, outcomes: [(0, outcome)].into(), ..Reply::default() }),
        );
        regional.replies.last().unwrap().outcomes[0].1
    });
    assert_eq!(said, [Outcome::Late, Outcome::Late, stalled]);
}

#[test]
fn a_lab_that_is_overdue_already_is_called_late_at_once() {
    let mut leaf = Node::leaf();
    leaf.ask(request(1, 1));
    leaf.run_for(ms(200), &[]);
    leaf.ask(Request { id: 2, ..request(1, 1) });
    leaf.run_for(ms(50), &[]);
    let said = Vec::from_iter(leaf.replies.iter().map(|reply| (reply.id, reply.outcomes[0].1)));
    assert_eq!(said, [(1, Outcome::Late), (2, Outcome::Late)]);
}

#[test]
fn a_few_late_labs_are_hedged_and_many_are_not() {
    for (late, hedged) in [(2, 2), (LABS, 0)] {
        let mut regional = Node::regional();
        regional.ask(request(LABS, 1));
        regional.answer(late, Outcome::Late);
        assert_eq!(regional.owed_by(1), hedged);
    }
}

#[test]
fn work_with_ample_time_is_hedged_only_once_its_leaf_is_on_probation() {
    for (budget_ms, hedged_early) in [(900, LABS), (60_000, 0)] {
        let mut regional = Node::regional();
        regional.ask(Request { budget_ms, ..request(LABS, 1) });
        regional.run_for(ms(250), &[None, Some(ms(0))]);
        assert_eq!(regional.owed_by(1), hedged_early.into());
        regional.run_for(ms(250), &[None, Some(ms(0))]);
        assert_eq!(regional.owed_by(1), LABS.into());
    }
}

#[test]
fn heavy_work_for_busy_labs_is_hedged_only_once_its_leaf_is_on_probation() {
    /// Only the wire can make a priority or a backlog. Both count in thousandths.
    fn received<T: serde::de::DeserializeOwned>(fields: impl serde::Serialize) -> T {
        postcard::from_bytes(postcard::to_slice(&fields, &mut [0; 16]).unwrap()).unwrap()
    }
    for (priority, delay, hedged_early) in [(-2000i16, 200u16, 0), (-2000, 0, LABS), (0, 200, LABS)]
    {
        let mut regional = Node::regional();
        regional.hear(1, Up::Backlog(received((delay, 0u16, LABS, 0i16))));
        let params = Arc::new(BatchParams { priority: received(priority), ..Default::default() });
        regional.ask(Request { params, ..request(LABS, 1) });
        regional.run_for(ms(250), &[None, Some(ms(0))]);
        assert_eq!(regional.owed_by(1), hedged_early.into(), "{priority}, {delay}");
        regional.run_for(ms(250), &[None, Some(ms(0))]);
        assert_eq!(regional.owed_by(1), LABS.into());
    }
}

#[test]
fn what_a_leaf_sheds_goes_to_another_only_if_that_leads_to_another_node() {
    for (costs, asked_again) in [([0, 0], 1), ([0, 1], 0)] {
        let mut regional = Node::regional_with_costs(costs);
        regional.ask(request(1, 1));
        regional.answer(1, Outcome::Missing(Reason::Overloaded));
        assert_eq!(regional.owed_by(1), asked_again);
    }
}

fn backlog_of_a_lab_that_takes(time: Duration) -> Backlog {
    let mut leaf = Node::leaf();
    leaf.ask(request(1, 1));
    leaf.run_for(time, &[Some(ms(0))]);
    leaf.answer(1, Outcome::Covered);
    leaf.ask(request(1, 1));
    leaf.run_for(ms(100), &[Some(ms(0))]);
    leaf.aggregator.backlog()
}

#[test]
fn the_delay_behind_leaves_that_are_all_avoided_is_still_reported() {
    let mut regional = Node::regional();
    regional.hear(0, Up::Backlog(backlog_of_a_lab_that_takes(ms(300))));
    for lags in [[0, 0], [200, 0], [200, 200]] {
        regional.ask(request(LABS, 1));
        regional.run_for(ms(700), &lags.map(|lag| Some(ms(lag))));
        assert!(regional.aggregator.backlog().delay() > 0.2, "with lags of {lags:?}");
    }
}

#[test]
fn a_slow_leaf_is_avoided_soon_after_a_time_when_both_lagged() {
    let mut regional = Node::regional();
    for (seconds, lags) in
        [(1, [0, 0]), (1, [200, 0]), (30, [200, 200]), (30, [0, 0]), (1, [200, 0])]
    {
        for _ in 0..10 * seconds {
            regional.sent.iter_mut().for_each(VecDeque::clear);
            regional.ask(request(LABS, 1));
            regional.run_for(ms(100), &lags.map(|lag| Some(ms(lag))));
        }
    }
    assert_eq!([0, 1].map(|leaf| regional.owed_by(leaf)), [0, LABS.into()]);
}

#[test]
fn a_long_avoidance_ends_soon_once_the_other_leaf_lags_too() {
    let mut regional = Node::regional();
    for (seconds, lags) in [(1, [0, 0]), (30, [150, 0]), (2, [150, 150]), (6, [0, 0])] {
        for step in 0..10 * seconds {
            regional.sent.iter_mut().for_each(VecDeque::clear);
            regional.ask(request(LABS, 1));
            // An even lag would be taken for a longer route.
            regional.run_for(ms(100), &lags.map(|lag| Some(ms(lag * (1 + step % 3)))));
        }
    }
    assert_eq!([0, 1].map(|leaf| regional.owed_by(leaf)), [LABS.into(), 0]);
}

/// Each leaf lags by about so many milliseconds, for so many tenths of a second.
fn lag_for(regional: &mut Node, tenths: u64, lags: [u64; 2]) {
    for step in 0..tenths {
        regional.sent.iter_mut().for_each(VecDeque::clear);
        regional.ask(request(LABS, 1));
        regional.run_for(ms(100), &lags.map(|lag| Some(ms(lag * (1 + step % 3)))));
    }
}

#[test]
fn a_leaf_that_lags_now_is_worse_than_one_that_has_lagged() {
    let mut regional = Node::regional();
    for (tenths, lags) in [(10, [0, 0]), (10, [0, 100]), (5, [0, 0]), (10, [100, 0])] {
        lag_for(&mut regional, tenths, lags);
    }
    assert_eq!(regional.owed_by(0), 0);
}

#[test]
fn a_regional_whose_leaves_all_lag_is_dearer_than_its_twin_for_a_while() {
    let mut regional = Node::regional();
    let phases = [(10, [0, 0]), (10, [100, 0]), (10, [100, 100]), (60, [0, 0])];
    let costs = phases.map(|(tenths, lags)| {
        lag_for(&mut regional, tenths, lags);
        regional.aggregator.routes()[0].cost
    });
    assert_eq!(costs, [0, 0, 1, 0]);
}

#[test]
fn work_that_congests_either_leaf_moves_once_and_comes_back() {
    let (mut regional, mut in_use) = (Node::regional(), Vec::new());
    let labs = || (0..LABS).map(|lab| LabId(lab.into()));
    for _ in 0..600 {
        regional.sent.iter_mut().for_each(VecDeque::clear);
        regional.ask(request(LABS, 1));
        let busy = usize::from(regional.owed_by(0) == 0);
        regional.hear(busy, Up::LinkLags(labs().map(|lab| (lab, 200)).collect()));
        regional.hear(1 - busy, Up::LinkLags(labs().map(|lab| (lab, 0)).collect()));
        regional.hear(busy, Up::LateLinks(labs().collect()));
        regional.run_for(ms(100), &[Some(ms(0)); 2]);
        in_use.push(busy);
    }
    in_use.dedup();
    assert_eq!(in_use, [0, 1, 0]);
}

#[test]
fn a_leaf_that_has_been_idle_does_not_report_its_last_backlog() {
    let mut leaf = Node::leaf();
    leaf.ask(request(1, 1));
    leaf.run_for(ms(300), &[Some(ms(0))]);
    leaf.answer(1, Outcome::Covered);
    leaf.run_for(ms(100), &[Some(ms(0))]);
    assert!(leaf.aggregator.backlog().delay() > 0.2);

    let (later, ping) = (leaf.now + ms(10_000), Down::Timestamp { micros: 0, is_ping: true });
    leaf.aggregator.handle_parent_message(leaf.parent, ping, later);
    let said = leaf.aggregator.poll(later).into_iter().flat_map(|command| match command {
        Command::SendUp(_, frame) => frame,
        _ => Vec::new(),
    });
    let delays =
        said.filter_map(|up| if let Up::Backlog(it) = up { Some(it.delay()) } else { None });
    assert_eq!(delays.collect::<Vec<_>>(), [0.0]);
}

#[test]
fn a_stalled_lab_does_not_pass_for_a_backlog() {
    let mut leaf = Node::leaf();
    leaf.ask(request(1, 1));
    leaf.run_for(ms(600), &[]);
    assert_eq!(leaf.aggregator.backlog().delay(), 0.0);
}

#[test]
fn hedges_add_a_small_share_to_the_work_however_many_are_called_for() {
    let mut regional = Node::regional();
    for _ in 0..1000 {
        regional.ask(request(LABS, 1));
        regional.answer(LABS, Outcome::Missing(Reason::Stalled));
    }
    assert!((1000..5000).contains(&regional.owed_by(1)), "{}", regional.owed_by(1));
}

#[test]
fn a_busy_regional_can_hedge_all_that_a_silent_leaf_owes() {
    let mut regional = Node::regional();
    for number in 0..2000 {
        regional.ask(request(LABS, 1));
        if number >= 40 {
            regional.answer(LABS, Outcome::Covered);
        }
    }
    regional.run_for(ms(200), &[None, Some(ms(0))]);
    assert_eq!(regional.owed_by(1), 40 * usize::from(LABS));
}

#[test]
fn a_regional_that_was_paused_does_not_blame_its_leaf() {
    let mut regional = Node::regional();
    regional.ask(request(LABS, 1));
    regional.now += ms(250);
    regional.poll();
    assert_eq!(regional.owed_by(1), 0);
}

#[test]
fn what_a_lagging_leaf_owes_is_hedged_unless_its_twin_lags_too() {
    for (twins_lag, hedged) in [(ms(0), LABS), (ms(280), 0)] {
        let mut regional = Node::regional();
        regional.run_for(ms(300), &[Some(ms(0)); 2]);
        regional.ask(request(LABS, 1));
        regional.run_for(ms(800), &[Some(ms(280)), Some(twins_lag)]);
        assert_eq!(regional.owed_by(1), usize::from(hedged));
    }
}

#[test]
fn a_leaf_works_out_the_ceilings_of_a_missing_lab_for_only_some_of_a_flood() {
    let mut leaf = Node::leaf();
    leaf.aggregator.remove_child(leaf.children[0], leaf.now);
    (0..400).for_each(|_| leaf.ask(request(1, 200)));
    let with_ceilings = leaf.replies.iter().filter(|reply| !reply.ceilings.is_empty()).count();
    assert!((50..200).contains(&with_ceilings), "{with_ceilings}");
}

/// Its lab is alive, and has owed a reply for so long that no ordinary request is sent to it.
fn leaf_that_sheds() -> Node {
    let mut leaf = Node::leaf();
    leaf.ask(request(1, 1));
    leaf.run_for(ms(850), &[Some(ms(0))]);
    leaf.sent[0].clear();
    leaf
}

#[test]
fn a_lab_that_is_sent_nothing_still_hears_what_is_shed() {
    let mut leaf = leaf_that_sheds();
    // By then a leaf has stopped pinging a new lab of its own accord.
    leaf.run_for(ms(3800), &[Some(ms(0))]);
    leaf.ask(request(1, 7));
    leaf.run_for(ms(2500), &[Some(ms(0))]);
    let counts = ShedCounts { batches: 1, spectra: 7 };
    assert!(matches!(leaf.sent[0].make_contiguous(), [Down::Shed(shed)] if *shed == counts));
}

#[test]
fn a_costly_search_is_not_shed_for_a_backlog_of_ordinary_ones() {
    let (mut leaf, mut costly) = (leaf_that_sheds(), request(1, 1));
    leaf.ask(request(1, 1));
    Arc::make_mut(&mut costly.params).options.precursor = PrecursorTolerance::Da(500.0);
    leaf.ask(costly);
    leaf.run_for(ms(50), &[]);
    assert_eq!(leaf.owed_by(0), 1);
}

#[test]
fn an_aggregator_holds_only_so_many_requests() {
    let (mut regional, request) = (Node::regional(), request(1, 1));
    for _ in 0..60_000 {
        let request = Down::Request(request.clone());
        regional.aggregator.handle_parent_message(regional.parent, request, regional.now);
    }
    regional.poll();
    assert!(regional.owed_by(0) < 60_000);
    assert_eq!(regional.owed_by(0) + regional.replies.len(), 60_000);
}

/// With one near child, which leads to so many labs. Every batch concerns them all.
fn gateway(labs: u16) -> (Coordinator, View, Instant) {
    let (mut gateway, mut view, now) =
        (Coordinator::new(Tuning::default()), View::default(), Instant::now());
    let labs = (0..labs).map(|lab| LabId(lab.into()));
    for id in labs.clone() {
        let ((contact, retired), name) = (Default::default(), format!("lab-{:02}", id.0).into());
        view.set_member(Member {
            id,
            name,
            contact,
            deposits: 1,
            retired,
            history: Default::default(),
            is_confirmed: false,
        });
    }
    let child = gateway.add_child(ChildKind::Aggregator, now);
    let routes = labs.map(|lab| Route::new(lab, 0)).collect();
    gateway.handle_child_message(child, Up::Routes { version: 0, routes }, now);
    gateway.handle_child_message(child, Up::Pong(0), now);
    (gateway, view, now)
}

#[test]
fn a_gateway_holds_only_so_many_batches() {
    let (mut gateway, view, now) = gateway(1);
    let refusal = (0..30_000).find_map(|_| {
        let refusal = gateway.admit("r", now).err();
        let packed = PackedBatch::new(&[query()]);
        let batch = view.route(BatchParams::default(), packed, &Selection::default());
        gateway.submit(batch, now + ms(900), now);
        refusal
    });
    assert_eq!(refusal, Some(AdmissionError::Busy));
}

#[test]
fn a_batch_with_little_time_asks_all_labs_at_once() {
    for (time, k, asked_at_once) in
        [(ms(930), 10, 7), (ms(400), 10, 50), (ms(930), 11, 7), (ms(400), 11, 50)]
    {
        let (mut gateway, view, now) = gateway(LABS);
        let packed = PackedBatch::new(&[query()]);
        let options = spectra::SearchOptions { k, ..Default::default() };
        let params = BatchParams { options, ..BatchParams::default() };
        gateway.submit(view.route(params, packed, &Selection::default()), now + time, now);
        let commands = gateway.poll(now);
        let [Command::SendDown(_, frame)] = &commands[..] else { panic!("{commands:?}") };
        assert!(
            matches!(frame.last(), Some(Down::Request(it)) if it.targets.len() == asked_at_once)
        );
    }
}

/// F1040. Gateways would refuse for it, although the twin has room.
#[test]
fn the_lag_of_an_aggregator_whose_twin_has_taken_over_is_no_backlog() {
    let mut regional = Node::regional();
    for child in [0, 1] {
        regional.hear(child, Up::Backlog(backlog_of_a_lab_that_takes(ms(30))));
    }
    let delays = [[0, 0], [250, 0], [250, 0], [250, 250]].map(|lags| {
        regional.ask(request(LABS, 1));
        if lags[0] > 0 {
            regional.hear(0, Up::Backlog(backlog_of_a_lab_that_takes(ms(300))));
        }
        regional.run_for(ms(700), &lags.map(|lag| Some(ms(lag))));
        regional.aggregator.backlog().delay()
    });
    assert!(delays[2] < 0.1 && delays[3] > 0.2, "{delays:?}");
}
