//! Applies the file of faults to the links that a node has accepted, in both directions.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Faults, Route};
use crate::wan::Breakable;

const POLL: Duration = Duration::from_millis(50);

pub(crate) struct FaultInjector {
    node: String,
    file: Option<PathBuf>,
    started: Once,
    /// One lock, so that no link slips in between a fault and its enforcement.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    faults: Faults,
    links: Vec<Weak<dyn Breakable>>,
}

impl FaultInjector {
    pub fn new(node: &str, file: Option<PathBuf>) -> Arc<Self> {
        Arc::new(Self {
            node: node.to_owned(),
            file,
            started: Once::new(),
            state: Mutex::default(),
        })
    }

    /// Follows the file from now on.
    pub fn start(self: &Arc<Self>) {
        let Some(file) = &self.file else { return };
        self.started.call_once(|| {
            self.reload(file);
            tokio::spawn(follow(Arc::downgrade(self), file.clone()));
        });
    }

    pub async fn wait_until_reachable(&self, peer: &str) {
        while self.state.lock().faults.separates(&self.node, peer) {
            sleep(POLL).await;
        }
    }

    pub fn add(&self, link: &Arc<dyn Breakable>) {
        let mut state = self.state.lock();
        self.enforce(&state.faults, link.as_ref());
        state.links.retain(|link| link.strong_count() > 0);
        state.links.push(Arc::downgrade(link));
    }

    fn reload(&self, file: &Path) {
        let faults = match Faults::load(file) {
            Ok(faults) => faults,
            Err(error) => return tracing::warn!(%error, "keeping the previous network faults"),
        };
        let mut state = self.state.lock();
        if faults == state.faults {
            return;
        }
        for link in state.links.iter().filter_map(Weak::upgrade) {
            self.enforce(&faults, link.as_ref());
            if faults.resets_since(&state.faults, &self.node, link.peer_name()) {
                link.reset();
            }
        }
        state.faults = faults;
    }

    fn enforce(&self, faults: &Faults, link: &dyn Breakable) {
        let (here, there) = (self.node.as_str(), link.peer_name());
        let Route { outward, inward } = link.route();
        for (direction, from, to) in [(outward, here, there), (inward, there, here)] {
            direction.set_cut(faults.cuts(from, to));
            direction.set_rate(faults.slowest_link(here, there));
        }
    }
}

async fn follow(injector: Weak<FaultInjector>, file: PathBuf) {
    loop {
        sleep(POLL).await;
        let Some(injector) = injector.upgrade() else { return };
        injector.reload(&file);
    }
}
