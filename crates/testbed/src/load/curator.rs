//! A curator's calls to the nodes of one lab, which are given by their places in its list.

use std::fmt;
use std::time::Duration;

use api::{DepositList, DepositReceipt, LabPolicy, MeshLab, PolicyChange};
use bytes::Bytes;
use hyper::Method;
use serde::de::DeserializeOwned;

use crate::http::{Http, NoReply, Reply};
use crate::oracle::Deposit;

/// Each call is one attempt.
#[derive(Clone, Copy)]
pub struct Curator<'a> {
    pub http: &'a Http,
    pub lab: &'a MeshLab,
    /// For each attempt.
    pub timeout: Duration,
}

/// What came instead of success.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{text}")]
pub struct Refusal {
    /// `None` if there was no reply.
    pub status: Option<u16>,
    text: String,
}

impl Refusal {
    /// Whether a valid request may meet this during a fault.
    pub fn is_transient(&self) -> bool {
        matches!(self.status, None | Some(429 | 503))
    }
}

impl From<Refusal> for String {
    fn from(refusal: Refusal) -> String {
        refusal.text
    }
}

/// The bytes to deposit, made on another thread so that no batch is held up.
pub async fn file_of(deposit: Deposit) -> Bytes {
    let file = tokio::task::spawn_blocking(move || deposit.to_mgf()).await;
    file.expect("generating a file does not panic").into()
}

impl Curator<'_> {
    /// An unreadable receipt names deposit 0 of no lab, which every run reports as wrong.
    pub async fn deposit(
        self,
        node: usize,
        name: &str,
        file: Bytes,
    ) -> Result<DepositReceipt, Refusal> {
        let body = self
            .call((Method::POST, &[200, 201]), node, format!("deposits?name={name}"), file)
            .await?;
        Ok(serde_json::from_slice(&body).unwrap_or_default())
    }

    /// Deposits a file that was withdrawn without a number.
    pub async fn revive(
        self,
        node: usize,
        name: &str,
        file: Bytes,
    ) -> Result<DepositReceipt, Refusal> {
        let seen = self.call((Method::GET, &[200]), node, "removals?confirmed=true", Bytes::new());
        let seen = parse(seen.await?)?;
        // A lab that loses its disks during a withdrawal has no hashes of it, and asks about every file.
        let url = format!("{}/v1/deposits?name={name}&revive=0&new=true", self.lab.urls()[node]);
        let reply = self.http.post_as_seen(&url, &self.lab.token, (file, &seen), self.timeout);
        parse(body_of(reply.await, &[200, 201])?)
    }

    /// A node lists its deposits only once it has read the directory.
    pub async fn list(self, node: usize) -> Result<DepositList, Refusal> {
        parse(self.call((Method::GET, &[200]), node, "deposits", Bytes::new()).await?)
    }

    pub async fn withdraw(self, node: usize, number: u32, digest: &str) -> Result<(), Refusal> {
        let url = format!("{}/v1/deposits/{number}", self.lab.urls()[node]);
        let reply = self.http.delete_matching(&url, &self.lab.token, digest, self.timeout).await;
        body_of(reply, &[200]).map(drop)
    }

    pub async fn accept_loss(self, node: usize) -> Result<(), Refusal> {
        self.call((Method::DELETE, &[200]), node, "losses", Bytes::new()).await.map(drop)
    }

    pub async fn leave(self, node: usize) -> Result<(), Refusal> {
        self.call((Method::DELETE, &[200]), node, "membership", Bytes::new()).await.map(drop)
    }

    pub async fn policy(self, node: usize) -> Result<LabPolicy, Refusal> {
        parse(self.call((Method::GET, &[200]), node, "policy", Bytes::new()).await?)
    }

    /// Returns the node's new policy, which names the nodes that could not be told.
    pub async fn change_policy(
        self,
        node: usize,
        change: &PolicyChange,
    ) -> Result<LabPolicy, Refusal> {
        let mut change = change.clone();
        if change.may_loosen() {
            let version = self.call((Method::GET, &[200]), node, "policy/version", Bytes::new());
            change.based_on = Some(parse(version.await?)?);
        }
        let body = serde_json::to_vec(&change).expect("a change is plain data").into();
        parse(self.call((Method::PATCH, &[200, 202]), node, "policy", body).await?)
    }

    /// Tries the nodes in turn from `first_node` on, with a pause after each failure, until an attempt
    /// succeeds or `gives_up` says so.
    pub async fn try_each_node<T, E>(
        self,
        first_node: usize,
        pause: Duration,
        gives_up: impl Fn() -> bool,
        mut attempt: impl AsyncFnMut(usize) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut node = first_node;
        loop {
            match attempt(node).await {
                Err(_) if !gives_up() => tokio::time::sleep(pause).await,
                outcome => return outcome,
            }
            node = (node + 1) % self.lab.urls().len();
        }
    }

    async fn call(
        self,
        (method, successes): (Method, &[u16]),
        node: usize,
        path: impl fmt::Display,
        body: Bytes,
    ) -> Result<Bytes, Refusal> {
        let url = format!("{}/v1/{path}", self.lab.urls()[node]);
        body_of(self.http.send(method, &url, &self.lab.token, body, self.timeout).await, successes)
    }
}

fn body_of(reply: Result<Reply, NoReply>, successes: &[u16]) -> Result<Bytes, Refusal> {
    match reply {
        Ok(reply) if successes.contains(&reply.status) => Ok(reply.body),
        Ok(reply) => Err(Refusal {
            status: Some(reply.status),
            text: format!("{} {}", reply.status, String::from_utf8_lossy(&reply.body)),
        }),
        Err(error) => Err(Refusal { status: None, text: error.to_string() }),
    }
}

fn parse<T: DeserializeOwned>(body: Bytes) -> Result<T, Refusal> {
    let unreadable = |error| Refusal { status: Some(200), text: format!("unreadable: {error}") };
    serde_json::from_slice(&body).map_err(unreadable)
}
