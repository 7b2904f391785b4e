//! Jobs and replies that wait, and the memory that they take meanwhile.

use context::DepositContext;
use spectra::Entry;

use super::*;

/// A costly job that nobody cancels.
fn wanted(context: &JobContext, request: Request) -> SearchJob {
    SearchJob { cancelled: Some(Arc::default()), ..job(context, [request]) }
}

fn costly(researcher: &str, k: u16) -> Request {
    let (precursor, distinct) = (PrecursorTolerance::Da(100.0), spectra::Distinct::Spectrum);
    let options = SearchOptions { k, precursor, distinct, ..Default::default() };
    let params = BatchParams { options, researcher: researcher.into(), ..Default::default() };
    Request { params: Arc::new(params), ..request(1) }
}

#[test]
fn a_researcher_queues_no_more_than_is_left_for_others() {
    let (context, replies) = lab(Index::in_memory());
    context.memory.set_capacity(20_000_000);
    let (release, released) = channel::<()>();
    let released = Mutex::new(released);
    let pool = WorkerPool::new(SearchCost::Costly, 1, move |_, _, _| _ = released.lock().recv());
    let queued_of_ten = |researcher, k| {
        (0..10).for_each(|_| pool.add(wanted(&context, costly(researcher, k)), 0));
        10 - replies.try_iter().count()
    };
    assert_eq!(["ada", "bo", "cy"].map(|it| queued_of_ten(it, 100)), [4, 2, 1]);
    assert_eq!(queued_of_ten("di", 10), 10);
    drop(release);
}

#[test]
fn a_job_whose_hits_outgrow_the_memory_is_refused_once_and_gives_all_back() {
    let (index, source) = (Index::in_memory(), World::new(1).lab(0, LabProfile::default()));
    let mut builder = index.builder();
    let usi = || Some(format!("{:u<600}", "mzspec:PXD1:"));
    (0..2_000).for_each(|n| builder.push(&Entry { usi: usi(), ..source.entry(1, n) }));
    index.install(1, [1; 32], builder.finish().unwrap()).unwrap();
    let (context, replies) = serve(&index);
    context.memory.set_capacity(1_000_000);
    let (job, mut searcher) = (wanted(&context, costly("ada", 10)), Searcher::default());
    assert!(job.claim_memory());
    (0..200).for_each(|first| search_plainly(&mut searcher, &job, first..first + 1));
    let refusal = Reply::refusing(&request(1), Reason::Overloaded);
    assert_eq!(Vec::from_iter(replies.try_iter().flatten()), [refusal]);
    assert!(context.memory.claim("bo", 500_000).is_some());
}

#[test]
fn a_count_with_long_contexts_goes_out_in_pieces() {
    let (index, mut contexts) = (Index::in_memory(), ContextTable::default());
    let entry = World::new(1).lab(0, LabProfile::default()).entry(1, 0);
    for number in 1..=50 {
        let mut builder = index.builder();
        builder.push(&entry);
        index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
        contexts.set(number, DepositContext::decode(&format!("{number:x<120}")).unwrap());
    }
    let (context, replies) = serve(&index);
    let context = JobContext { contexts: contexts.into(), ..context };
    let work = Work::Lookup(entry.peptide[..].into());
    let params = BatchParams { work, context: Some(Arc::default()), ..Default::default() };
    let entries = QuerySubset::all(Arc::new(PackedBatch::for_lookup()));
    let mut request = Request { params: Arc::new(params), entries, ..request(1) };
    request.targets[0].pin.deposits = 50;
    search_plainly(&mut Searcher::default(), &wanted(&context, request), 0..1);
    assert!(replies.try_recv().is_err() && !context.long_replies.is_idle());
}
