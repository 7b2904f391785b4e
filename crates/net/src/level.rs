//! The mesh's level, as one node knows it.
//!
//! Links agree on their versions by themselves. What outlasts a link, or crosses several, must wait
//! for the level: commands of the directory, formats of files, and options of searches.

use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

use tokio::sync::watch;

/// Neither of its numbers ever falls.
pub struct Level {
    heard: watch::Sender<u16>,
    in_force: AtomicU16,
    found_dropped: watch::Sender<bool>,
}

impl Default for Level {
    fn default() -> Level {
        Level {
            heard: watch::Sender::new(Level::FIRST),
            in_force: AtomicU16::new(Level::SECOND),
            found_dropped: watch::Sender::new(false),
        }
    }
}

impl Level {
    /// That of release 0.3, and of every disk from then or before. No node serves at it any more.
    pub const FIRST: u16 = 15;
    /// That of release 0.4. No node serves at it any more.
    pub const SECOND: u16 = 16;
    /// That of release 0.5.
    pub const THIRD: u16 = 17;
    /// That of release 0.6.
    pub const FOURTH: u16 = 18;

    /// What to tell an operator whose mesh serves at a level that this release lacks.
    pub const DROPPED: &str = "the mesh is below level 17, and this release has dropped the earlier \
                               levels. Run `spectramesh admin raise-level` while its nodes run 0.5.0, \
                               and upgrade them after that. Or stop all replicas, and start them with \
                               this release";

    /// The highest that the mesh is known to have reached. It may be beyond this release.
    pub fn heard(&self) -> u16 {
        *self.heard.borrow()
    }

    pub fn hear(&self, level: u16) {
        self.heard.send_if_modified(|heard| std::mem::replace(heard, level.max(*heard)) < level);
    }

    pub async fn heard_above(&self, level: u16) {
        let _ = self.heard.subscribe().wait_for(|heard| *heard > level).await;
    }

    /// Notes that the directory serves at a level which this release no longer has.
    pub fn find_dropped(&self) {
        self.found_dropped.send_replace(true);
    }

    pub async fn found_dropped(&self) {
        let _ = self.found_dropped.subscribe().wait_for(|is_found| *is_found).await;
    }

    /// The level whose formats and options this node may use.
    pub fn in_force(&self) -> u16 {
        self.in_force.load(SeqCst)
    }

    /// Call it only once the node's folder is closed to releases that lack this level.
    pub fn put_in_force(&self, level: u16) {
        self.hear(level);
        self.in_force.fetch_max(level, SeqCst);
    }
}
