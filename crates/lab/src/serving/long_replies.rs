//! The replies that must not hold up the others on a link: those to costly searches, and any that
//! are very long.
//!
//! They wait here, and go out in [`pieces`], no faster than the leaf takes those. So an ordinary
//! reply finds a short queue before it, however thin the link is. A long outline gets the room
//! that they leave.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use search::{BatchParams, pieces};
use tokio::sync::oneshot;

use super::turns::send_to_the_back;
use crate::memory::Claim;

/// The window grows while pieces queue on the link for less than this, and shrinks otherwise.
const SHORT_QUEUE: Duration = Duration::from_millis(20);
/// In pieces.
const LEAST_WINDOW: usize = 2;
const FIRST_WINDOW: usize = 6;
const MOST_WINDOW: usize = 128;

pub struct LongReply {
    pub frame: Bytes,
    pub params: Arc<BatchParams>,
    pub expires: Instant,
    pub cancelled: Option<Arc<AtomicBool>>,
    /// For as long as it waits.
    pub _memory: Claim,
}

pub struct LongReplies {
    send: Box<dyn Fn(Bytes) + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<LongReply>,
    /// What is left of the frame that is going out.
    rest: Bytes,
    /// Likewise, with whom to tell when its last piece has left.
    outline: Option<(Bytes, oneshot::Sender<()>)>,
    /// When each piece left that the leaf has not taken yet.
    in_flight: VecDeque<Instant>,
    window: usize,
    /// The shortest round trip of a piece since the link was last idle.
    round_trip: Duration,
}

impl State {
    fn begin_if_idle(&mut self, window: usize) {
        if self.in_flight.is_empty() {
            (self.window, self.round_trip) = (window, Duration::MAX);
        }
    }

    fn next_piece(&mut self) -> Option<Bytes> {
        if self.rest.is_empty()
            && let Some(LongReply { frame, params, .. }) = self.waiting.pop_front()
        {
            send_to_the_back(&mut self.waiting, |it| it.params.researcher == params.researcher);
            self.rest = frame;
        }
        if !self.rest.is_empty() {
            return Some(pieces::REPLY.cut(&mut self.rest));
        }
        Some(pieces::OUTLINE.cut(&mut self.outline.as_mut()?.0))
    }

    fn drop_unwanted(&mut self, now: Instant) {
        self.waiting.retain(|reply| {
            now < reply.expires && !reply.cancelled.as_ref().is_some_and(|flag| flag.load(Relaxed))
        });
    }
}

impl LongReplies {
    pub fn new(send: impl Fn(Bytes) + Send + Sync + 'static) -> Arc<LongReplies> {
        Arc::new(LongReplies { send: Box::new(send), state: Mutex::default() })
    }

    pub fn is_idle(&self) -> bool {
        self.state.lock().in_flight.is_empty()
    }

    pub fn add(&self, reply: LongReply, now: Instant) {
        let mut state = self.state.lock();
        state.begin_if_idle(FIRST_WINDOW);
        // Only those that wait can lose their use, so a reply on an idle link always leaves.
        state.drop_unwanted(now);
        state.waiting.push_back(reply);
        self.fill_window(&mut state, now);
    }

    /// Gives what is ready once its last piece has left. Only one may be under way.
    pub fn add_outline(&self, frame: Bytes, now: Instant) -> oneshot::Receiver<()> {
        let ((has_left, leaving), mut state) = (oneshot::channel(), self.state.lock());
        state.begin_if_idle(LEAST_WINDOW);
        state.outline = Some((frame, has_left));
        self.fill_window(&mut state, now);
        leaving
    }

    /// The leaf gets none of it, unless its last piece has left already.
    pub fn abandon_outline(&self, now: Instant) {
        let mut state = self.state.lock();
        if state.outline.take().is_some() {
            (self.send)(Bytes::from_static(pieces::OUTLINE_ABANDONED));
            state.in_flight.push_back(now);
        }
    }

    /// The leaf has taken a piece.
    pub fn handle_taken(&self, now: Instant) {
        let mut state = self.state.lock();
        let Some(sent) = state.in_flight.pop_front() else { return };
        state.round_trip = state.round_trip.min(now - sent);
        let step = if now - sent - state.round_trip < SHORT_QUEUE { 1 } else { -1 };
        state.window = state.window.saturating_add_signed(step).clamp(LEAST_WINDOW, MOST_WINDOW);
        state.drop_unwanted(now);
        self.fill_window(&mut state, now);
    }

    fn fill_window(&self, state: &mut State, now: Instant) {
        while state.in_flight.len() < state.window
            && let Some(piece) = state.next_piece()
        {
            (self.send)(piece);
            state.in_flight.push_back(now);
            if let Some((_, has_left)) = state.outline.take_if(|(rest, _)| rest.is_empty()) {
                let _ = has_left.send(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use search::pieces::Joined;

    use super::*;
    use crate::memory::SearchMemory;

    /// A piece takes so long on a link of 20 Mbit/s.
    const PIECE_TIME: Duration = Duration::from_millis(13);

    #[test]
    fn a_thin_link_keeps_a_short_queue_and_researchers_take_turns_on_it() {
        let ((sender, sent), mut now) = (channel(), Instant::now());
        let replies = LongReplies::new(move |piece| sender.send(piece).unwrap());
        for (number, researcher) in (0..).zip(["heavy", "heavy", "heavy", "light", "gone"]) {
            let reply = LongReply {
                frame: vec![number; 2_000_000].into(),
                params: BatchParams { researcher: researcher.into(), ..Default::default() }.into(),
                expires: now + Duration::from_secs(60),
                cancelled: Some(Arc::new((researcher == "gone").into())),
                _memory: SearchMemory::default().claim(researcher, 0).unwrap(),
            };
            replies.add(reply, now);
        }
        let (mut link, mut joiner) =
            (VecDeque::from_iter(sent.try_iter()), pieces::Joiner::default());
        let mut arrived = Vec::new();
        while let Some(piece) = link.pop_front() {
            assert!(link.len() < 10, "an ordinary reply would wait behind {} pieces", link.len());
            if let Joined::Frame(frame) = joiner.add(&piece).unwrap() {
                arrived.push(frame);
            }
            now += PIECE_TIME;
            replies.handle_taken(now);
            link.extend(sent.try_iter());
        }
        assert!(arrived == [0, 1, 3, 2].map(|number| vec![number; 2_000_000]));
        assert!(replies.is_idle());
    }

    #[test]
    fn an_outline_keeps_a_short_queue_gives_way_to_a_reply_and_can_be_abandoned() {
        let ((sender, sent), mut now) = (channel(), Instant::now());
        let replies = LongReplies::new(move |piece| sender.send(piece).unwrap());
        replies.add_outline(vec![1; 4_000_000].into(), now);
        replies.abandon_outline(now);
        let mut leaving = replies.add_outline(vec![2; 4_000_000].into(), now);
        let (frame, params) = (vec![3; 100_000].into(), Arc::default());
        let _memory = SearchMemory::default().claim("", 0).unwrap();
        let expires = now + Duration::from_secs(60);
        replies.add(LongReply { frame, params, expires, cancelled: None, _memory }, now);
        assert!(leaving.try_recv().is_err());

        let (mut link, mut joiner) =
            (VecDeque::from_iter(sent.try_iter()), pieces::Joiner::default());
        let mut arrived = Vec::new();
        while let Some(piece) = link.pop_front() {
            assert!(link.len() < 5, "an ordinary reply would wait behind {} pieces", link.len());
            arrived.extend(Some(joiner.add(&piece).unwrap()).filter(|it| *it != Joined::Part));
            now += PIECE_TIME;
            replies.handle_taken(now);
            link.extend(sent.try_iter());
        }
        let [reply, outline] = [vec![3; 100_000], vec![2; 4_000_000]].map(Bytes::from);
        assert!(
            arrived == [Joined::Abandoned(16 << 10), Joined::Frame(reply), Joined::Frame(outline)]
        );
        assert!(leaving.try_recv().is_ok() && replies.is_idle());
    }
}
