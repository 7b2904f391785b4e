//! Reading all changes from the beginning.

use std::collections::BTreeMap;

use super::DirectoryClient;
use crate::{Delta, DirectoryError};

impl DirectoryClient {
    /// Reads on from `so_far` to the end, and joins all in one complete page of one era. Begin with
    /// the default page. After a transient error, a second call goes on where this one has ended.
    pub async fn read_on(&self, so_far: &mut Delta) -> Result<(), DirectoryError> {
        loop {
            let is_first = so_far.cursor.revision == 0;
            match self.changes_since(so_far.cursor).await {
                Ok(page) if is_first || page.cursor.era == so_far.cursor.era => so_far.append(page),
                Ok(_) | Err(DirectoryError::Rewound) => *so_far = Delta::default(),
                Err(error) => return Err(error),
            }
            if so_far.complete {
                return Ok(());
            }
        }
    }
}

impl Delta {
    /// Afterwards it does what the two would do in turn.
    fn append(&mut self, next: Delta) {
        let mut labs = BTreeMap::new();
        self.labs.drain(..).chain(next.labs).for_each(|update| update.join(&mut labs));
        self.labs = labs.into_values().collect();
        self.researchers.extend(next.researchers);
        self.revocations.extend(next.revocations);
        (self.cursor, self.complete) = (next.cursor, next.complete);
    }
}
