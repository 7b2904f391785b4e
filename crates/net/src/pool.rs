//! Buffers for received frames, reused so that a large frame costs no page faults.

use bytes::Bytes;
use parking_lot::Mutex;

/// The allocator reuses smaller buffers by itself.
const SMALLEST: usize = 32 * 1024;
/// Capacities double from [`SMALLEST`] to 4 MB.
const CLASSES: usize = 8;
/// The most that each class keeps idle. The pool never holds more than was once in use together.
const IDLE_BYTES: usize = 8 << 20;

static IDLE: [Mutex<Vec<Vec<u8>>>; CLASSES] = [const { Mutex::new(Vec::new()) }; CLASSES];

/// Goes back to the pool when dropped.
pub(crate) struct Buffer(pub Vec<u8>);

impl Buffer {
    pub fn with_capacity(capacity: usize) -> Self {
        let Some(idle) = class_of(capacity) else { return Self(Vec::with_capacity(capacity)) };
        let reused = idle.lock().pop();
        Self(reused.unwrap_or_else(|| Vec::with_capacity(capacity.next_power_of_two())))
    }

    pub fn freeze(mut self) -> Bytes {
        match class_of(self.0.capacity()) {
            Some(_) => Bytes::from_owner(self),
            None => std::mem::take(&mut self.0).into(),
        }
    }
}

fn class_of(capacity: usize) -> Option<&'static Mutex<Vec<Vec<u8>>>> {
    let doublings = (capacity.checked_next_power_of_two()? / SMALLEST).checked_ilog2()?;
    IDLE.get(doublings as usize)
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(idle) = class_of(self.0.capacity()) else { return };
        let mut idle = idle.lock();
        if (idle.len() + 1) * self.0.capacity() <= IDLE_BYTES {
            self.0.clear();
            idle.push(std::mem::take(&mut self.0));
        }
    }
}
