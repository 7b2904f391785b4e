//! Where a node is dialled, which may change while others run.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Connection, Endpoint, Result, Service};

/// The `host:port` addresses that may lead to one node, best first. All clones share them.
#[derive(Clone, Debug, Default)]
pub struct Address(Arc<Mutex<Choices>>);

#[derive(Debug, Default)]
struct Choices {
    all: Vec<String>,
    reached: Option<String>,
    /// Another node has answered there.
    doubted: Option<String>,
}

impl Address {
    /// For later connections. Open ones are not disturbed.
    pub fn set(&self, all: Vec<String>) {
        self.0.lock().all = all;
    }

    pub fn all(&self) -> Vec<String> {
        let choices = self.0.lock();
        let mut all = choices.all.clone();
        all.sort_by_key(|address| choices.doubted.as_ref() == Some(address));
        all
    }

    /// The one that answered last is tried last from now on.
    pub(crate) fn doubt(&self) {
        let mut choices = self.0.lock();
        choices.doubted = choices.reached.clone();
    }

    pub fn is_known(&self) -> bool {
        !self.0.lock().all.is_empty()
    }

    /// The one that answered last, or else the best.
    pub fn in_use(&self) -> String {
        let choices = self.0.lock();
        choices.reached.as_ref().or(choices.all.first()).cloned().unwrap_or_default()
    }

    pub async fn dial(&self, endpoint: &Endpoint, service: Service) -> Result<Connection> {
        let connection = endpoint.dial_any(&self.all(), service).await?;
        self.0.lock().reached.clone_from(&connection.dialled_at);
        Ok(connection)
    }
}

impl<Text: Into<String>> From<Text> for Address {
    fn from(only: Text) -> Address {
        Address(Arc::new(Mutex::new(Choices { all: vec![only.into()], ..Choices::default() })))
    }
}
