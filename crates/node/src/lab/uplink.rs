//! A lab's link to one of its leaves: its outline goes up, asks come down, and hits go back.

use std::sync::Arc;
use std::time::Instant;

use net::{Connection, FrameReceiver, FrameSender};
use search::{Ask, Down, Lag, PULSE, Reason, Reply, Route, Up, wire};
use tokio::time::timeout;

use super::Lab;
use super::custody::Holdings;
use super::round::{Replies, Round};
use crate::trunk::send_or_close;

/// A larger lab has so many spectra in each bin that its summary would rule nothing out.
const MAX_SUMMARISED_SPECTRA: u64 = 1_000_000;

/// `place` is 0 on the lab's first choice of leaf.
pub(super) async fn serve(lab: Arc<Lab>, connection: Connection, place: u8) -> anyhow::Result<()> {
    let (sender, receiver) = connection.split(wire::MAX_FRAME_BYTES);
    let outcome = tokio::select! {
        outcome = publish(&lab, &sender, place) => outcome,
        outcome = answer(&lab, Arc::new(sender.clone()), receiver) => outcome,
    };
    sender.close();
    outcome
}

/// Sends the lab's outline, offers the lab for searches, and then sends what each deposit adds.
async fn publish(lab: &Lab, sender: &FrameSender, place: u8) -> anyhow::Result<()> {
    let mut holdings = lab.custody.holdings();
    let mut choice = lab.preference.link(place);
    let (mut published, mut offered) = (None, None);
    loop {
        let Holdings { snapshot, through, retired, .. } = holdings.borrow_and_update().clone();
        if published.is_none_or(|published| published < through) {
            let (after, retired) = (published.unwrap_or(0), retired.len() as u32);
            let with_summary =
                lab.publishes_summary && snapshot.spectra() <= MAX_SUMMARISED_SPECTRA;
            let frame = tokio::task::spawn_blocking(move || {
                let outline = Box::new(snapshot.outline(after, with_summary));
                wire::encode_up(&[Up::Outline { after, through, retired, outline }])
            });
            sender.send(frame.await?).await?;
            published = Some(through);
        } else {
            // A snapshot keeps merged-away segments on the disk.
            drop(snapshot);
        }
        let cost = choice.cost();
        if offered.replace(cost) != Some(cost) {
            let routes = vec![Route { lab: lab.id, cost }];
            sender.send(wire::encode_up(&[Up::Reach { version: 0, routes }])).await?;
        }
        tokio::select! {
            changed = holdings.changed() => changed?,
            () = choice.changed() => {}
        }
    }
}

async fn answer(lab: &Lab, replies: Replies, mut receiver: FrameReceiver) -> anyhow::Result<()> {
    let (mut last_pulse, mut lag) = (Instant::now(), Lag::default());
    loop {
        let frame = if Arc::strong_count(&replies) == 1 {
            let frame = receiver.next().await;
            last_pulse = Instant::now();
            frame
        } else if let Some(wait) = PULSE.checked_sub(last_pulse.elapsed()) {
            let Ok(frame) = timeout(wait, receiver.next()).await else { continue };
            frame
        } else {
            send_or_close(&replies, wire::encode_up(&[Up::Pulse]));
            last_pulse = Instant::now();
            continue;
        };
        let Some(frame) = frame? else { return Ok(()) };
        take_on(lab, &replies, &mut lag, wire::decode_down(&frame)?);
        // Lets the replies out before the next frame is searched.
        tokio::task::yield_now().await;
    }
}

/// Searches the asks of one frame together, as far as their options and pins agree.
fn take_on(lab: &Lab, replies: &Replies, lag: &mut Lag, messages: Vec<Down>) {
    let holdings = lab.custody.holdings().borrow().clone();
    let (mut at_once, mut groups) = (Vec::new(), Vec::<Vec<Ask>>::new());
    for message in messages {
        let mut ask = match message {
            Down::Ask(ask) => ask,
            Down::Stamp { micros, is_ping } => {
                lag.note_stamp(micros, Instant::now());
                at_once.extend(is_ping.then_some(Up::Pong(micros)));
                continue;
            }
            Down::Reminder(reminder) => {
                if reminder.lab == lab.id {
                    lab.custody.remind(reminder);
                }
                continue;
            }
            Down::Errand(id, errand) => {
                lab.showcase.attend(id, errand, holdings.clone(), FrameSender::clone(replies));
                continue;
            }
        };
        lag.discount(&mut ask);
        if let Some(reason) = objection(lab, &holdings, &ask) {
            at_once.push(Up::Reply(Reply::refusing(&ask, reason)));
            continue;
        }
        // A gateway's roll call has no spectra, and is nobody's search.
        if !ask.probes.is_empty() {
            lab.custody.note_search(&ask.terms.researcher, ask.probes.len() as u32);
        }
        let is_alike = |group: &&mut Vec<Ask>| {
            group[0].targets[0].pin == ask.targets[0].pin
                && group[0].terms.options == ask.terms.options
        };
        match groups.iter_mut().find(is_alike) {
            Some(group) => group.push(ask),
            None => groups.push(vec![ask]),
        }
    }
    if !at_once.is_empty() {
        send_or_close(replies, wire::encode_up(&at_once));
    }
    for asks in groups {
        lab.crew.search(Round::new(asks, holdings.clone(), replies.clone()), lag.of_latest_frame());
    }
}

/// Why the lab cannot answer for exactly the ask's pin.
fn objection(lab: &Lab, holdings: &Holdings, ask: &Ask) -> Option<Reason> {
    let pin = match ask.targets.as_slice() {
        [target] if target.lab == lab.id => target.pin,
        _ => return Some(Reason::Unreachable),
    };
    if holdings.through < pin.deposits || holdings.retired.len() != pin.retired as usize {
        lab.custody.nudge();
        return Some(if holdings.damaged { Reason::Damaged } else { Reason::Behind });
    }
    if !ask.terms.vouch {
        return None;
    }
    match lab.custody.vouches_for() {
        None => Some(Reason::Unproven),
        Some(deposits) => (deposits > pin.deposits).then_some(Reason::Ahead(deposits)),
    }
}
