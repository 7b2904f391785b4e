//! A lab's link to one of its leaves: its outline goes up, requests come down, and hits go back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use net::{Connection, DualClockInstant, FrameReceiver, FrameSender};
use search::{Down, HEARTBEAT, InboundLimit, LeafLink, Route, SearchableState, Up, pieces, wire};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use super::cancellation::Cancellations;
use super::clock_witness::ClockWitness;
use super::lab::Lab;
use super::long_replies::LongReplies;
use super::search_job::{JobContext, Replies, SearchJob};
use crate::driver::Searchable;
use crate::machine::Event;

/// A larger lab has so many spectra in each bin that its summary would rule nothing out.
const MAX_SUMMARISED_SPECTRA: u64 = 1_000_000;
/// Peers that do not answer keep a node off a new link for no longer than this.
const LEASE_PATIENCE: Duration = Duration::from_secs(1);
const LEASE_POLL: Duration = Duration::from_millis(5);

/// `place` is 0 on the lab's first choice of leaf.
pub(crate) async fn serve(lab: Arc<Lab>, connection: Connection, place: u8) -> anyhow::Result<()> {
    let _open = lab.link_health.open();
    let (sender, receiver) = connection.split(wire::MAX_FRAME_BYTES);
    // In a task of its own, so that a frame wakes nothing else. It ends when the set is dropped.
    let (mut answering, linked) = (JoinSet::new(), Instant::now());
    answering.spawn(answer(lab.clone(), sender.clone(), receiver, linked));
    renew_lease(&lab, linked).await;
    let outcome = tokio::select! {
        outcome = publish(&lab, &sender, place) => outcome,
        Some(outcome) = answering.join_next() => outcome?,
    };
    sender.close();
    outcome
}

/// What its peers said before a link was made does not count on it. A node that offered itself at
/// once would draw searches away from its other leaf, and could not vouch for them.
async fn renew_lease(lab: &Lab, linked: Instant) {
    lab.driver.send(Event::LeaseWanted);
    while linked.elapsed() < LEASE_PATIENCE
        && lab.driver.query(|machine| machine.is_lease_older_than(linked, DualClockInstant::now()))
    {
        sleep(LEASE_POLL).await;
    }
}

/// Sends the lab's outline, offers the lab for searches, and then sends what each deposit adds.
async fn publish(lab: &Lab, sender: &FrameSender, place: u8) -> anyhow::Result<()> {
    let mut searchable = lab.driver.searchable();
    let mut choice = lab.leaf_preference.link(place);
    let mut guards = lab.access.watch_guard();
    let (mut published, mut published_in, mut offered) = (None, None, None);
    let (mut most_published, mut next_outline) = (None, Instant::now());
    loop {
        let Searchable { snapshot, through, era, retired, hinted, is_catching_up, .. } =
            searchable.borrow_and_update().clone();
        if era.is_some() && std::mem::replace(&mut published_in, era) != era {
            // The leaf rules nothing out in this era until it has the whole outline again.
            (published, most_published) = (None, None);
        }
        // It falls when the index is rebuilt, after which the numbers may mean other deposits.
        published = published.map(|published: u32| published.min(through));
        let has_news = |published: Option<u32>| published.is_none_or(|so_far| so_far < through);
        // An outline may wait only if the leaf knows that it lacks those deposits.
        let may_wait = published >= most_published;
        if let Some(era) = era
            && has_news(published)
            && (next_outline <= Instant::now() || !may_wait)
        {
            let (after, retired) = (published.unwrap_or(0), (retired.len() - hinted) as u32);
            let with_summary =
                lab.publishes_summary && snapshot.spectra() <= MAX_SUMMARISED_SPECTRA;
            let frame = tokio::task::spawn_blocking(move || {
                let outline = Box::new(snapshot.outline(after, with_summary)?);
                let outline = Up::Outline { era, after, through, retired, outline };
                anyhow::Ok(wire::encode_up(&[outline]))
            });
            let frame = frame.await??;
            next_outline = Instant::now() + InboundLimit::pause_after_outline(frame.len());
            sender.send(frame).await?;
            published = Some(through);
            most_published = most_published.max(published);
        } else {
            // A snapshot keeps merged-away segments in memory.
            drop(snapshot);
        }
        let cost = Route::cost_of(choice.cost(), is_catching_up);
        let guard = *guards.borrow_and_update();
        let route = Route { lab: lab.id, cost, guard, node: lab.node };
        if offered.replace(route) != Some(route) {
            let routes = vec![route];
            sender.send(wire::encode_up(&[Up::Routes { version: 0, routes }])).await?;
        }
        tokio::select! {
            changed = searchable.changed() => changed?,
            changed = guards.changed() => changed?,
            () = choice.changed() => {}
            () = sleep_until(next_outline.into()), if era.is_some() && has_news(published) => {}
        }
    }
}

/// What a link's earlier frames have left behind.
struct LinkMemory {
    link: LeafLink,
    witness: ClockWitness,
    cancellations: Cancellations,
}

async fn answer(
    lab: Arc<Lab>,
    sender: FrameSender,
    mut receiver: FrameReceiver,
    linked: Instant,
) -> anyhow::Result<()> {
    let (mut last_heartbeat, replies) = (Instant::now(), replies_to(sender.clone()));
    let mut memory = LinkMemory {
        link: LeafLink::new(lab.id),
        witness: ClockWitness::new(linked),
        cancellations: Cancellations::default(),
    };
    let for_pieces = sender.clone();
    let long_replies = LongReplies::new(move |piece| for_pieces.send_or_close(piece));
    loop {
        let frame = if Arc::strong_count(&replies) == 1 && long_replies.is_idle() {
            let frame = receiver.next().await;
            last_heartbeat = Instant::now();
            frame
        } else if let Some(wait) = HEARTBEAT.checked_sub(last_heartbeat.elapsed()) {
            let Ok(frame) = timeout(wait, receiver.next()).await else { continue };
            frame
        } else {
            sender.send_or_close(wire::encode_up(&[Up::Heartbeat]));
            last_heartbeat = Instant::now();
            continue;
        };
        let Some(frame) = frame? else { return Ok(()) };
        if frame == pieces::TAKEN {
            long_replies.handle_taken(Instant::now());
            continue;
        }
        let messages = wire::decode_down(&frame)?;
        handle_frame(&lab, &sender, &replies, &long_replies, &mut memory, messages);
        // Lets the replies out before the next frame is searched.
        tokio::task::yield_now().await;
    }
}

fn replies_to(sender: FrameSender) -> Replies {
    Arc::new(move |replies| {
        for frame in wire::into_frames(replies.into_iter().map(Up::Reply).collect()) {
            sender.send_or_close(wire::encode_up(&frame));
        }
    })
}

fn handle_frame(
    lab: &Lab,
    sender: &FrameSender,
    replies: &Replies,
    long_replies: &Arc<LongReplies>,
    LinkMemory { link, witness, cancellations }: &mut LinkMemory,
    messages: Vec<Down>,
) {
    if let Some(&Down::Timestamp { micros, .. }) = messages.first() {
        let before = witness.steady_since();
        witness.note_timestamp(micros, Instant::now());
        if witness.steady_since() != before {
            lab.driver.send(Event::LeaseWanted);
        }
    }
    let searchable = lab.driver.searchable().borrow().clone();
    let since = witness.steady_since();
    let state = SearchableState {
        through: searchable.through,
        era: searchable.era,
        retired: &searchable.retired,
        hinted: searchable.hinted,
        retired_at_least: searchable.retired_at_least,
        damaged: searchable.damaged,
        leased_count: &|| {
            lab.driver.query(|machine| machine.leased_through(since, DualClockInstant::now()))
        },
        was_complete_lately: &|pin| {
            lab.driver
                .query(|machine| machine.was_complete_lately(pin, since, DualClockInstant::now()))
        },
    };
    let actions =
        lab.access.with(|access| link.handle_frame(messages, &state, access, Instant::now()));
    lab.note_searches(&actions);
    if !actions.replies.is_empty() {
        sender.send_or_close(wire::encode_up(&actions.replies));
    }
    if actions.needs_sync {
        lab.driver.send(Event::SyncRequested);
    }
    if let Some(catch_up_hint) = actions.catch_up_hint {
        lab.driver.send(Event::Hint(catch_up_hint));
    }
    lab.load.note_frame(&actions.searches, actions.shed);
    for (id, fetch) in actions.fetches {
        lab.peaks_service.attend(id, fetch, searchable.clone(), sender.clone());
    }
    let for_notices = sender.clone();
    let context = JobContext {
        snapshot: searchable.snapshot,
        retired: searchable.retired,
        replies: replies.clone(),
        notices: Arc::new(move |notices| for_notices.send_or_close(wire::encode_up(notices))),
        long_replies: long_replies.clone(),
        effort: lab.load.effort(),
        queue_delay: link.queue_delay(),
    };
    for requests in actions.searches {
        lab.search_threads.search(SearchJob::new(requests, context.clone(), cancellations));
    }
    actions.cancelled.into_iter().for_each(|request| cancellations.cancel(request));
}
