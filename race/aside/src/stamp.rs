//! What ties a segment to its layer.

use bytemuck::{Pod, Zeroable};

/// Drawn at random for each layer, and written into its header and each of its segments. A file's
/// name cannot tell whose it is, for ids are used again, and are the same at every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Stamp([u8; 16]);

impl Stamp {
    pub fn draw() -> Stamp {
        Stamp(rand::random())
    }
}
