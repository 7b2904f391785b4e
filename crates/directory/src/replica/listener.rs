//! Who may connect, and how much each may ask.

use std::collections::HashMap;
use std::sync::Arc;

use net::{Connection, Listener, NetError, Role, Service, rpc};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Core;
use super::allowance::{Allowance, CALLS_PER_LAB, CALLS_PER_OTHER_CONNECTION};
use super::peers::{MAX_PEER_FRAME, PeerAnswer, PeerRequest};
use crate::protocol::{MAX_GATEWAY_REQUEST, MAX_MEMBER_REQUEST, Request};
use crate::state::MAX_ADMIN_REQUEST;
use crate::tree::registry::with_host;
use crate::{DirectoryError, Ending};

impl Core {
    /// Never returns; dropping it drops every connection.
    pub async fn listen(self: &Arc<Core>, mut listener: Listener) {
        let mut connections = JoinSet::new();
        let mut allowances = HashMap::new();
        loop {
            let connection = listener.accept().await;
            while connections.try_join_next().is_some() {}
            let allowance = match connection.peer().lab_id() {
                Some(id) => {
                    allowances.entry(id).or_insert_with(|| Allowance::new(CALLS_PER_LAB)).clone()
                }
                None => Allowance::new(CALLS_PER_OTHER_CONNECTION),
            };
            match connection.service() {
                Service::Raft => {
                    let serve = self.clone().serve_peer(connection, Handle::current());
                    connections.spawn_on(serve, &self.peers.threads())
                }
                _ => connections.spawn(self.clone().serve_member(connection, allowance)),
            };
        }
    }

    /// `net` lets only replicas dial for this service. The keepers' words grow with the mesh, and so
    /// are heard on the `members` threads.
    async fn serve_peer(
        self: Arc<Core>,
        connection: Connection,
        members: Handle,
    ) -> net::Result<()> {
        let caller = connection.peer().clone();
        rpc::serve(connection.moved_here()?, MAX_PEER_FRAME, |request| {
            let (core, checked) = (self.clone(), self.check_caller(&caller));
            let members = members.clone();
            async move {
                let is_status = matches!(request, PeerRequest::PeerStatus);
                let response = match checked {
                    Ok(()) if matches!(request, PeerRequest::Keepers(_)) => {
                        let core = core.clone();
                        let answer = members.spawn(async move { core.answer_peer(request).await });
                        answer.await.unwrap_or_else(|ended| Err(DirectoryError::unavailable(ended)))
                    }
                    Ok(()) => core.answer_peer(request).await,
                    Err(refusal) => Err(refusal),
                };
                let report = (is_status && response.is_ok()).then(|| core.state_report());
                PeerAnswer { response, report }
            }
        })
        .await
    }

    async fn serve_member(
        self: Arc<Core>,
        connection: Connection,
        allowance: Arc<Allowance>,
    ) -> net::Result<()> {
        let caller = Arc::new(connection.peer().clone());
        let limit = match caller.role {
            Role::Admin => MAX_ADMIN_REQUEST,
            Role::Gateway => MAX_GATEWAY_REQUEST,
            _ => MAX_MEMBER_REQUEST,
        };
        let (from, version) = (connection.peer_ip()?, connection.version());
        let mut checked_in = None;
        let outcome = rpc::serve_charging(connection, limit, |mut request| {
            if let Request::CheckIn { .. } = request {
                checked_in = Some(Instant::now());
            }
            if let Request::Register(own) = &mut request {
                own.address = with_host(&own.address, from, self.peers.own_address());
            }
            let (core, caller, allowance) = (self.clone(), caller.clone(), allowance.clone());
            async move {
                if let Err(refusal) = core.check_version(&caller, version, &request) {
                    return (Err(refusal), None);
                }
                match allowance.charge(&request).await {
                    Ok(charge) => {
                        let response = core.answer(&caller, request).await;
                        (response.map(|reply| reply.in_version(version)), Some(charge))
                    }
                    Err(refusal) => (Err(refusal), None),
                }
            }
        })
        .await;
        if checked_in.is_some() && was_closed_by_peer(&outcome) {
            self.check_ins.note_ending(&caller, Ending::HungUp, checked_in);
        }
        outcome
    }
}

fn was_closed_by_peer(outcome: &net::Result<()>) -> bool {
    match outcome {
        Err(NetError::Io(error)) => error.kind() == std::io::ErrorKind::ConnectionReset,
        other => other.is_ok(),
    }
}
