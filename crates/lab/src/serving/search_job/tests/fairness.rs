//! Neither one researcher's searches nor a thread that did not start keep a lab from the others.

use std::cell::Cell;
use std::thread;

use search::pieces;
use spectra::{Entry, FragmentTolerance};

use super::*;

const SOON: Duration = Duration::from_secs(60);

fn asked_by(researcher: &str, options: SearchOptions, request: Request) -> Request {
    let params = BatchParams { researcher: researcher.into(), options, ..BatchParams::default() };
    Request { params: params.into(), ..request }
}

fn many_hits() -> SearchOptions {
    SearchOptions { k: 100, ..SearchOptions::default() }
}

/// A lab with so many copies of one spectrum, each changed by `vary`, and a batch that asks for it.
fn replicates(count: u32, asked: usize, vary: impl Fn(u32, &mut Entry)) -> (Index, Request) {
    let (index, source) = (Index::in_memory(), World::new(1).lab(0, LabProfile::default()));
    let (mut builder, mut entry) = (index.builder(), source.entry(1, 0));
    for number in 0..count {
        entry.index = number;
        vary(number, &mut entry);
        builder.push(&entry);
    }
    index.install(1, [1; 32], builder.finish().unwrap()).unwrap();
    let queries = vec![Query::prepare(&entry.spectrum); asked];
    let entries = QuerySubset::all(Arc::new(PackedBatch::new(&queries)));
    (index, Request { entries, ..request(1) })
}

#[test]
fn a_standard_search_that_overruns_is_set_aside_and_still_answered() {
    let (index, common) = replicates(100_000, 2, |_, _| ());
    let ((mut context, replies), (sender, long)) = (serve(&index), channel());
    context.long_replies = LongReplies::new(move |piece| sender.send(piece).unwrap());
    let wide = SearchOptions { fragment: FragmentTolerance::Da(0.5), ..SearchOptions::default() };
    let heavy = asked_by("heavy", wide.clone(), common);
    let threads = SearchThreads::new(2);
    // A full batch would raise the job's allowance to about what the heavy request takes.
    let query = Query::prepare(&World::new(1).queries(QueryMix::default()).spectrum(0));
    let entries = QuerySubset::all(Arc::new(PackedBatch::new(&[query])));
    let both = job(&context, [heavy, asked_by("light", wide, Request { entries, ..request(2) })]);
    // They count as new, however slowly this test runs.
    threads.search(SearchJob { arrival: Instant::now() + SOON, ..both });

    let mut replies: Vec<_> = replies.iter().flatten().take(2).collect();
    replies.sort_by_key(|reply| reply.id);
    assert!(replies[0] == Reply::set_aside(1));
    assert_eq!(replies[1].outcomes[..], [(0, Outcome::Covered)]);
    // Without a time limit, since a costly thread gives way to all else on the machine.
    let joined = pieces::Joiner::default().add(&long.recv().unwrap());
    let Ok(pieces::Joined::Frame(frame)) = joined else { panic!("no whole frame") };
    let Some(Ok(Up::Reply(reply))) = search::wire::decode_up(&frame).next() else {
        panic!("no reply")
    };
    assert_eq!((reply.id, reply.hits.len()), (1, 2));
}

#[test]
fn long_hits_stay_off_the_ordinary_way_and_those_that_no_leaf_takes_are_refused() {
    let lengthen = |number, entry: &mut Entry| {
        entry.peptide = format!("{}{number}", "A".repeat(900));
        entry.usi = Some("r".repeat(900));
    };
    let (index, request) = replicates(100, 200, lengthen);
    let outcome = |options| {
        let (context, replies) = serve(&index);
        let job = job(&context, [asked_by("r", options, request.clone())]);
        // Costly, so that a slow machine cannot make it overrun.
        let job = SearchJob { cancelled: Some(Arc::default()), ..job };
        search_plainly(&mut Searcher::default(), &job, 0..200);
        (replies.try_iter().flatten().collect::<Vec<_>>(), context.long_replies.is_idle())
    };
    assert!(outcome(many_hits()) == (vec![Reply::refusing(&request, Reason::Overloaded)], true));
    assert!(outcome(SearchOptions { k: 21, ..many_hits() }) == (vec![], false));
}

#[test]
fn one_researcher_never_has_all_the_costly_threads() {
    let ((context, _replies), (sender, begun)) = (lab(Index::in_memory()), channel());
    let gate = Arc::new(Mutex::new(()));
    let (_closed, shared) = (gate.lock(), gate.clone());
    let pool = WorkerPool::new(SearchCost::Costly, 1, move |_, job, _| {
        let _ = sender.send(job.researcher().to_owned());
        drop(shared.lock());
    });
    let mut cancellations = Cancellations::default();
    for (id, researcher) in (0..).zip(["heavy", "heavy", "heavy", "light"]) {
        let requests = vec![asked_by(researcher, many_hits(), request(id))];
        pool.add(SearchJob::new(requests, context.clone(), &mut cancellations), 0);
    }
    let mut begun = [(); 2].map(|()| begun.recv_timeout(SOON).unwrap());
    begun.sort();
    assert_eq!(begun, ["heavy", "light"]);
}

#[test]
fn a_researchers_sightings_are_finished_one_after_another() {
    let ((context, _replies), (sender, begun)) = (lab(Index::in_memory()), channel());
    let gate = Arc::new(Mutex::new(()));
    let (closed, shared) = (gate.lock(), gate.clone());
    let pool = WorkerPool::new(SearchCost::Costly, 1, move |_, job, _| {
        drop(shared.lock());
        let _ = sender.send(job.requests[0].id);
    });
    let (mut cancellations, mut expected) = (Cancellations::default(), Vec::new());
    for id in 0..3 {
        let work = Work::Sightings(search::SightingOptions { min_matched_peaks: 6 });
        let params = Arc::new(BatchParams { work, ..(*request(id).params).clone() });
        let job = SearchJob::new(
            vec![Request { params, ..request(id) }],
            context.clone(),
            &mut cancellations,
        );
        expected.extend(vec![id; job.parts_from(0)]);
        pool.add(job, 0);
    }
    drop(closed);
    assert!(expected.len() > 3);
    assert_eq!(
        Vec::from_iter(expected.iter().map(|_| begun.recv_timeout(SOON).unwrap())),
        expected
    );
}

#[test]
fn a_researcher_who_has_used_much_time_gives_way_and_the_leaf_is_told() {
    let ((mut context, _replies), (tell, told)) = (lab(Index::in_memory()), channel());
    context.notices = Arc::new(move |notices| tell.send(notices.to_vec()).unwrap());
    let ((sender, begun), gate) = (channel(), Arc::new(Mutex::new(())));
    let (closed, shared) = (gate.lock(), gate.clone());
    let pool = WorkerPool::new(SearchCost::Ordinary, 1, move |_, job, _| {
        let _ = sender.send(job.researcher().to_owned());
        drop(shared.lock());
    });
    let of = |researcher, id| {
        let request = request(id);
        asked_by(researcher, request.params.options.clone(), request)
    };
    let earlier = job(&context, [of("heavy", 0)]);
    let frame = job(&context, [of("heavy", 1), of("light", 2), of("heavy", 3)]);
    pool.charge(&earlier, SOON);
    let [light, first, second] = pool.sort_out(frame).try_into().ok().unwrap();
    let told: Vec<Up> = told.try_iter().flatten().collect();
    assert!(matches!(told[..], [Up::GaveWay { id: 1, .. }, Up::GaveWay { id: 3, .. }]));

    // However long its queue, it gets nobody else refused.
    pool.add(SearchJob { arrival: Instant::now() - Duration::from_secs(1), ..first }, 0);
    assert_eq!(begun.recv_timeout(SOON).unwrap(), "heavy");
    pool.add(light, 0);
    pool.charge(&second, Duration::from_millis(200));
    drop(closed);
    assert_eq!(begun.recv_timeout(SOON).unwrap(), "light");
}

#[test]
fn a_thread_that_cannot_start_costs_only_the_job_that_needed_it() {
    thread_local!(static STACK: Cell<usize> = const { Cell::new(1 << 60) });
    let (context, replies) = lab(Index::in_memory());
    let mut pool = WorkerPool::new(SearchCost::Ordinary, 2, search_plainly);
    Arc::get_mut(&mut pool).unwrap().new_thread = || thread::Builder::new().stack_size(STACK.get());
    let arrival = Instant::now() - Duration::from_secs(1);
    pool.add(SearchJob { arrival, ..job(&context, [request(1)]) }, 0);
    STACK.set(2 << 20);
    pool.add(job(&context, [request(2)]), 0);

    assert_eq!(replies.recv().unwrap(), [Reply::refusing(&request(1), Reason::Overloaded)]);
    assert_exact(&context, &replies.recv().unwrap()[0]);
}
