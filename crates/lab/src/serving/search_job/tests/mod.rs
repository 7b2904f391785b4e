use std::sync::mpsc::{Receiver, channel};

use generator::{LabProfile, QueryMix, World};
use index::{Index, Tuning};
use search::{BatchParams, Outcome, PackedBatch, Pin, QuerySubset, Target, Work};
use spectra::{Hit, LabId, PrecursorTolerance, Query};

use super::*;
use crate::serving::search_threads::SearchThreads;
use crate::serving::worker_pool::{SearchCost, WorkerPool};

mod fairness;
mod joining;
mod sightings;
mod waiting;

const LONG_ENOUGH_MS: u32 = 600_000;

/// A lab of two deposits, and where its replies arrive.
fn lab(index: Index) -> (JobContext, Receiver<Vec<Reply>>) {
    let source = World::new(1).lab(0, LabProfile::default());
    for number in 1..=2 {
        let mut builder = index.builder();
        (0..2_000).for_each(|n| builder.push(&source.entry(number, n)));
        index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
    }
    serve(&index)
}

/// Long replies go nowhere.
fn serve(index: &Index) -> (JobContext, Receiver<Vec<Reply>>) {
    let (sender, receiver) = channel();
    let context = JobContext {
        contexts: Arc::default(),
        months: Arc::default(),
        long_replies: LongReplies::new(drop),
        notices: Arc::new(|_| ()),
        memory: SearchMemory::default(),
        effort: Arc::default(),
        snapshot: index.snapshot(),
        unidentified: DiskIndex::open("/nonexistent".as_ref(), Tuning::default()).unwrap().into(),
        retired: Default::default(),
        replies: Arc::new(move |replies| sender.send(replies).unwrap()),
        queue_delay: Duration::ZERO,
    };
    (context, receiver)
}

/// A full batch, whose spectra depend on `id`.
fn request(id: u64) -> Request {
    let source = World::new(1).queries(QueryMix { stream: id, ..QueryMix::default() });
    let queries: Vec<_> = (0..200).map(|n| Query::prepare(&source.spectrum(n))).collect();
    let options = SearchOptions { precursor: PrecursorTolerance::Da(0.1), ..Default::default() };
    let pin = Pin { deposits: 2, ..Pin::default() };
    Request {
        id,
        budget_ms: LONG_ENOUGH_MS,
        is_first_wave: false,
        word: Default::default(),
        params: Arc::new(BatchParams { options, ..BatchParams::default() }),
        targets: [Target {
            lab: LabId(1),
            ordinal: 0,
            pin,
            history: spectra::History { deposits: pin.deposits, hash: [7; 8] },
            is_in_doubt: false,
            retired_checksum: 0,
        }]
        .into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&queries))),
    }
}

fn stopwatch() -> CpuStopwatch {
    CpuStopwatch::start(Instant::now())
}

fn search_plainly(searcher: &mut Searcher, job: &SearchJob, part: Range<usize>) {
    job.search(searcher, part, None, &stopwatch()).unwrap();
}

fn job(context: &JobContext, requests: impl IntoIterator<Item = Request>) -> SearchJob {
    SearchJob::new(requests.into_iter().collect(), context.clone(), &mut Cancellations::default())
}

/// Compares a reply with a plain scan for its request alone.
fn assert_exact(context: &JobContext, reply: &Reply) {
    let request = request(reply.id);
    let entries = request.entries.pack().iter();
    let queries: Vec<_> =
        entries.map(|it| IndexQuery { query: it.query, threshold: 0, bars: &[] }).collect();
    let (mut expected, options) = (Vec::new(), &request.params.options);
    let emit = |number, hit: HitRef<'_>| expected.push((number as u8, Hit::from(hit)));
    let scope = Scope::EVERYTHING;
    Searcher::plain()
        .search(&context.snapshot, scope, options, &queries, &mut || true, emit)
        .unwrap();
    let mut given: Vec<_> =
        reply.hits.iter().map(|(number, hit)| (number, Hit::from(hit))).collect();
    given.sort_by_key(|&(number, _)| number);
    assert_eq!(reply.outcomes[..], [(0, Outcome::Covered)]);
    assert!(expected.len() > 50 && given == expected, "request {} has wrong hits", reply.id);
}

#[test]
fn each_request_of_a_sorted_job_gets_its_own_hits_and_its_own_deadline() {
    let folder = tempfile::tempdir().unwrap();
    let all_in_sheets = Tuning { fragment_index_rows: 1, ..Tuning::default() };
    check_a_job_of_four(Index::open_tuned(folder.path(), all_in_sheets).unwrap(), true);
}

#[test]
fn each_request_of_an_unsorted_job_gets_its_own_hits_and_its_own_deadline() {
    check_a_job_of_four(Index::in_memory(), false);
}

fn check_a_job_of_four(index: Index, is_sorted: bool) {
    let (context, replies) = lab(index);
    let expired = Request { budget_ms: 0, ..request(3) };
    let job = job(&context, [request(1), request(2), expired, request(4)]);
    let precursor = |it: &JobQuery<'_>| (it.entry.query.charge(), it.entry.query.key());
    assert_eq!(job.queries().is_sorted_by_key(precursor), is_sorted);
    assert!(job.part_from(0).len() < 100, "each request is spread over many parts");
    let threads = SearchThreads::new(3);
    threads.search(job);

    let mut replies = replies.recv().unwrap();
    assert_eq!(replies.remove(2), Reply::refusing(&request(3), Reason::Deadline));
    assert_eq!(replies.iter().map(|reply| reply.id).collect::<Vec<_>>(), [1, 2, 4]);
    replies.iter().for_each(|reply| assert_exact(&context, reply));
}

#[test]
fn each_query_leaves_out_what_is_below_its_own_bars_and_keeps_a_tie() {
    let (context, replies) = lab(Index::in_memory());
    let search = |request: Request| {
        let job = job(&context, [request]);
        search_plainly(&mut Searcher::default(), &job, 0..job.entry_count());
        replies.recv().unwrap().remove(0).hits
    };
    let (plain, all) = (request(1), search(request(1)));
    let mut best = Vec::from_iter(all.iter());
    best.sort_by_key(|&(number, hit)| (number, std::cmp::Reverse(hit.score)));
    best.dedup_by_key(|&mut (number, _)| number);
    // An odd query's bar is just above its best hit, and an even one's ties with it.
    let bars =
        best.iter().map(|&(number, it)| (number, it.peptide, it.score + u32::from(number % 2)));
    let barred = plain.entries.pack().with_limits(&[0; 200], bars);
    let left = search(Request { entries: QuerySubset::all(Arc::new(barred)), ..plain });
    assert!(best.len() > 20);
    for (number, hit) in best {
        let is_left = left.iter().any(|(of, it)| (of, it.peptide) == (number, hit.peptide));
        assert_eq!(is_left, number % 2 == 0, "query {number}");
    }
}

#[test]
fn a_part_that_passes_its_time_limit_is_as_if_not_begun() {
    let (context, replies) = lab(Index::in_memory());
    let (job, mut searcher) = (job(&context, [request(1)]), Searcher::default());
    let outcome = job.search(&mut searcher, 0..200, Some(Duration::from_micros(1)), &stopwatch());
    assert_eq!(outcome, Err(Unfinished::OutOfTime));
    job.search(&mut searcher, 0..200, Some(Duration::from_secs(60)), &stopwatch()).unwrap();
    assert_exact(&context, &replies.try_recv().unwrap()[0]);
}

#[test]
fn a_last_part_that_is_stopped_halfway_claims_no_coverage() {
    let (context, replies) = lab(Index::in_memory());
    let mut job = job(&context, [request(1)]);
    job.cancelled = Some(Arc::new(true.into()));
    search_plainly(&mut Searcher::default(), &job, 0..200);
    assert_eq!(replies.try_recv().unwrap(), [Reply::refusing(&request(1), Reason::Deadline)]);
}

#[test]
fn jobs_that_queue_for_threads_are_each_answered_once() {
    let (context, replies) = lab(Index::in_memory());
    let jobs: Vec<_> = (0..12).map(|id| job(&context, [request(id)])).collect();
    let pool = WorkerPool::new(SearchCost::Ordinary, 2, search_plainly);
    // They count as new, however slowly this test runs.
    let arrival = Instant::now() + Duration::from_millis(LONG_ENOUGH_MS.into());
    jobs.into_iter().for_each(|job| pool.add(SearchJob { arrival, ..job }, 0));

    let mut answered: Vec<_> = replies.iter().flatten().take(12).collect();
    answered.sort_by_key(|reply| reply.id);
    assert!(answered.iter().map(|reply| reply.id).eq(0..12));
    answered.iter().for_each(|reply| assert_exact(&context, reply));
}

/// The index takes the deposits to leave out in ascending order.
#[test]
fn deposits_that_were_retired_out_of_order_give_no_hits() {
    let (context, replies) = lab(Index::in_memory());
    let context = JobContext { retired: vec![2, 1].into(), ..context };
    let deposits_with_hits = |retired| {
        let mut request = request(1);
        request.targets[0].pin.retired = retired;
        SearchThreads::new(1).search(job(&context, [request]));
        let reply = replies.recv().unwrap().remove(0);
        assert_eq!(reply.outcomes[..], [(0, Outcome::Covered)]);
        [1, 2].map(|number| reply.hits.iter().any(|(_, hit)| hit.deposit == number))
    };
    assert_eq!([0, 1, 2].map(deposits_with_hits), [[true, true], [true, false], [false, false]]);
}

#[test]
fn a_reply_names_a_pin_that_may_have_been_extended() {
    let (context, replies) = lab(Index::in_memory());
    for work in [Work::Search, Work::Lookup("PEPK".into())] {
        let params = BatchParams { require_lease: true, work, ..Default::default() };
        let history = spectra::History { deposits: 2, hash: [7; 8] };
        let named = search::Named { history, is_searched: true, ..Default::default() };
        let word = search::Word { named: Some(named.clone().into()), is_unvouched: false };
        let request = Request { params: Arc::new(params), word, ..request(1) };
        let mut cancellations = Cancellations::default();
        let job = SearchJob::new(vec![request], context.clone(), &mut cancellations);
        search_plainly(&mut Searcher::plain(), &job, 0..job.entry_count());
        assert_eq!(replies.try_recv().unwrap()[0].named, [(0, named)]);
    }
}

/// A leaf sends that if `after` leaves nothing to count, and the lab must still vouch or may decline.
#[test]
fn a_look_up_without_an_entry_is_covered() {
    let (context, replies) = lab(Index::in_memory());
    let work = Work::Sequences([spectra::SequenceKey::of(b"PEPTIDEK")].into());
    let request = Request {
        params: Arc::new(BatchParams { work, ..BatchParams::default() }),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&[]))),
        ..request(1)
    };
    search_plainly(&mut Searcher::default(), &job(&context, [request.clone()]), 0..0);
    assert_eq!(replies.recv().unwrap(), [Reply::covering(&request)]);
}
