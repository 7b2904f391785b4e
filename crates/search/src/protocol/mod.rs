//! What the tiers say to each other, and how it is written.

pub(crate) mod bars;
pub(crate) mod by_context;
pub(crate) mod catch_up_hint;
mod compact_reply;
pub(crate) mod count;
mod down_frames;
pub(crate) mod era;
pub(crate) mod fetch_peaks;
mod framing;
pub(crate) mod hits;
mod known_pins;
pub(crate) mod message;
mod metered;
pub(crate) mod named;
pub mod notice_frame;
pub(crate) mod packed_batch;
pub mod pieces;
pub(crate) mod queue_delay;
pub(crate) mod reply_words;
pub(crate) mod retirements;
pub(crate) mod sighting_options;
pub(crate) mod sightings;
pub mod wire;
