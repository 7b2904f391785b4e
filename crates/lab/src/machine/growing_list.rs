//! A list that only grows, and whose copies share all but their ends.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

const CHUNK: usize = 128;

/// It is encoded as a `Vec` is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<T>", into = "Vec<T>")]
pub struct GrowingList<T: Clone> {
    full: Arc<Vec<Arc<[T]>>>,
    /// Shorter than a chunk.
    end: Vec<T>,
}

impl<T: Clone> GrowingList<T> {
    pub fn push(&mut self, item: T) {
        self.end.push(item);
        if self.end.len() == CHUNK {
            Arc::make_mut(&mut self.full).push(self.end.drain(..).collect());
        }
    }

    pub fn count(&self) -> usize {
        self.full.len() * CHUNK + self.end.len()
    }

    /// All but the first `count`, which cost nothing.
    pub fn after(&self, count: usize) -> impl Iterator<Item = &T> {
        let chunks = self.full.len().min(count / CHUNK);
        let later = self.full[chunks..].iter().flat_map(|chunk| chunk.iter());
        later.chain(&self.end).skip(count - chunks * CHUNK)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.after(0)
    }
}

impl<T: Clone> Default for GrowingList<T> {
    fn default() -> Self {
        GrowingList { full: Arc::default(), end: Vec::new() }
    }
}

impl<T: Clone> From<Vec<T>> for GrowingList<T> {
    fn from(items: Vec<T>) -> Self {
        let chunks = items.chunks_exact(CHUNK);
        GrowingList {
            end: chunks.remainder().into(),
            full: Arc::new(chunks.map(Arc::from).collect()),
        }
    }
}

impl<T: Clone> From<GrowingList<T>> for Vec<T> {
    fn from(list: GrowingList<T>) -> Self {
        list.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_read_and_encoded_as_a_vec_is() {
        let (mut list, mut plain) = (GrowingList::default(), Vec::new());
        for item in 0..2 * CHUNK + 2 {
            let copy = list.clone();
            list.push(item);
            assert!(copy.iter().eq(&plain));
            plain.push(item);
            assert_eq!(list.count(), plain.len());
            assert!((0..4 * CHUNK).all(|at| list.after(at).eq(plain.iter().skip(at))));
            let bytes = postcard::to_stdvec(&list).unwrap();
            assert_eq!(bytes, postcard::to_stdvec(&plain).unwrap());
            assert_eq!(postcard::from_bytes::<GrowingList<usize>>(&bytes).unwrap(), list);
        }
    }
}
