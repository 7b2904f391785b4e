//! The memory of searches that may wait for long: costly jobs, and replies that go out in pieces.
//!
//! Nobody may hold more than is left for the others. So one researcher gets half at most, and a
//! small search finds room beside many large ones.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct SearchMemory(Arc<Mutex<Accounts>>);

#[derive(Default)]
struct Accounts {
    /// None until the node has looked at its limits.
    capacity: Option<usize>,
    held: usize,
    /// None holds nothing.
    by_researcher: HashMap<String, usize>,
}

/// What one job or reply holds, until this is dropped.
pub struct Claim {
    memory: SearchMemory,
    researcher: String,
    bytes: usize,
}

impl SearchMemory {
    pub fn set_capacity(&self, bytes: usize) {
        self.0.lock().capacity = Some(bytes);
    }

    pub fn claim(&self, researcher: &str, bytes: usize) -> Option<Claim> {
        let mut claim = Claim { memory: self.clone(), researcher: researcher.to_owned(), bytes: 0 };
        claim.resize(bytes).then_some(claim)
    }
}

impl Claim {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns false, and changes nothing, if there is no room. It can always shrink.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Accounts { capacity, held, by_researcher } = &mut *self.memory.0.lock();
        let own = by_researcher.get(&self.researcher).unwrap_or(&0) + bytes - self.bytes;
        let all = *held + bytes - self.bytes;
        if bytes > self.bytes && capacity.is_some_and(|capacity| all + own > capacity) {
            return false;
        }
        match own {
            0 => by_researcher.remove(&self.researcher),
            _ => by_researcher.insert(self.researcher.clone(), own),
        };
        (*held, self.bytes) = (all, bytes);
        true
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
    }
}
