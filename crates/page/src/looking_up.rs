//! The command's look-up of many sequences, whose requests the page sends one at a time.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::AtomicUsize;
use std::task::{Context, Poll, Waker};

use api::{MAX_LOOKUP_SEQUENCES, Problem, SequencesAnswer, SequencesRequest};
use client::sequence_parts::lookup_part;
use serde_json::{Value, json};

use crate::Failure;

pub type Reply = Result<SequencesAnswer, Problem>;

#[derive(Default)]
struct Mailbox {
    request: Option<SequencesRequest>,
    reply: Option<Reply>,
    finished: Vec<SequencesAnswer>,
}

pub struct Lookup {
    work: Pin<Box<dyn Future<Output = Result<(), client::Error>>>>,
    mailbox: Rc<RefCell<Mailbox>>,
}

impl Lookup {
    /// `options` may have any number of sequences.
    pub fn new(mut options: SequencesRequest) -> Lookup {
        let (sequences, mailbox) =
            (std::mem::take(&mut options.sequences), Rc::<RefCell<Mailbox>>::default());
        let shared = mailbox.clone();
        let work = async move {
            let ask = |request| {
                shared.borrow_mut().request = Some(request);
                poll_fn(|_| match shared.borrow_mut().reply.take() {
                    Some(reply) => Poll::Ready(reply.map_err(client::Error::from)),
                    None => Poll::Pending,
                })
            };
            let size = AtomicUsize::new(MAX_LOOKUP_SEQUENCES);
            for part in sequences.chunks(MAX_LOOKUP_SEQUENCES) {
                let answers = lookup_part(&ask, part, &options, &size).await?;
                shared.borrow_mut().finished.extend(answers);
            }
            Ok(())
        };
        Lookup { work: Box::pin(work), mailbox }
    }

    /// Takes the `reply` to the last request. Gives the answers that are finished, and the next request or null.
    pub fn step(&mut self, reply: Option<Reply>) -> Result<Value, Failure> {
        self.mailbox.borrow_mut().reply = reply;
        match self.work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Err(error)) => Err(Failure::of_client(error)),
            _ => {
                let Mailbox { request, finished, .. } = self.mailbox.take();
                // As text, since a `Value` sorts the fields, which the page's table shows in the command's order.
                let answers = serde_json::to_string(&finished).expect("answers are plain data");
                Ok(json!({"answers": answers, "request": request}))
            }
        }
    }
}
