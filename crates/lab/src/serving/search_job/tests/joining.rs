//! Jobs that wait for a thread are searched as one.

use super::*;

/// Queues a job for each request behind one that holds the only thread, and gives the replies in
/// the groups in which they were sent.
fn replies_to_waiting(requests: Vec<(Request, Duration)>) -> Vec<Vec<Reply>> {
    let folder = tempfile::tempdir().unwrap();
    let all_in_sheets = Tuning { fragment_index_rows: 1, ..Tuning::default() };
    let (context, replies) = lab(Index::open_tuned(folder.path(), all_in_sheets).unwrap());
    let ((begin, begun), (release, released)) = (channel(), channel::<()>());
    let released = Mutex::new(released);
    let pool = WorkerPool::new(SearchCost::Ordinary, 1, move |searcher, job, part| {
        let _ = begin.send(());
        let _ = released.lock().recv();
        search_plainly(searcher, job, part);
    });
    // They count as new, however slowly this test runs.
    let (start, mut left) = (Instant::now() + Duration::from_secs(600), requests.len() + 1);
    let add = |request, later| {
        pool.add(SearchJob::arrived_at(start + later, vec![request], context.clone(), None), 0);
    };
    add(request(0), Duration::ZERO);
    begun.recv().unwrap();
    requests.into_iter().for_each(|(request, later)| add(request, later));
    drop(release);
    let next = || (left > 0).then(|| replies.recv().unwrap()).inspect(|it| left -= it.len());
    let groups = Vec::from_iter(std::iter::from_fn(next));
    let is_usual = |reply: &&Reply| reply.id < 10;
    groups.iter().flatten().filter(is_usual).for_each(|reply| assert_exact(&context, reply));
    groups
}

fn ids(groups: &[Vec<Reply>]) -> Vec<Vec<u64>> {
    groups.iter().map(|group| group.iter().map(|reply| reply.id).collect()).collect()
}

#[test]
fn waiting_jobs_that_are_alike_join_and_each_request_gets_its_own_hits() {
    let mut other_pin = request(10);
    other_pin.targets[0].pin.deposits = 1;
    let requests = [request(1), request(2), other_pin, request(3), request(4)];
    let groups = replies_to_waiting(requests.map(|it| (it, Duration::ZERO)).into());
    assert_eq!(ids(&groups), [&[0][..], &[1, 2], &[10], &[3, 4]]);
    assert!(groups[2][0].hits.iter().all(|(_, hit)| hit.deposit == 1));
}

#[test]
fn neither_a_first_wave_nor_a_request_with_little_time_waits_for_later_ones() {
    let (wave, hurried) =
        (Request { is_first_wave: true, ..request(1) }, Request { budget_ms: 150, ..request(2) });
    let later = [0, 0, 40, 80].map(Duration::from_millis);
    let requests = [wave, hurried, request(3), request(4)].into_iter().zip(later).collect();
    assert_eq!(ids(&replies_to_waiting(requests)), [&[0][..], &[1], &[2], &[3, 4]]);
}

#[test]
fn a_request_that_joins_keeps_its_deadline() {
    let (context, _replies) = lab(Index::in_memory());
    let arrived = |at, request| SearchJob::arrived_at(at, vec![request], context.clone(), None);
    let mut first = arrived(Instant::now(), request(1));
    let later = arrived(first.arrival + Duration::from_millis(40), request(2));
    let expiries = [first.expiries[0], later.expiries[0]];
    first.join(later);
    assert_eq!(first.expiries, expiries);
    assert_eq!(first.replace(|_| false, true)[1].expiries, expiries[1..]);
}
