//! The load generator of `bench mesh` and `chaos`: one clock, an open loop, and the calls that
//! researchers and curators make. Each command decides what is sent when, and judges the replies.

mod clock;
mod curator;
mod researcher;
mod timed_client;

pub use clock::Clock;
pub use curator::{Curator, Refusal, file_of};
pub use researcher::Researcher;
pub use timed_client::TimedClient;
