//! What the labs' curators and the administrator do, and what they are told.

use std::time::Duration;

use directory::{Command, Revocation};
use library::Digest;
use rand::prelude::*;
use search::{Permission, PolicyEdit};
use spectra::{LabId, Provenance, Revision};
use spectramesh_lab::machine::*;

use crate::checker::Promises;
use crate::directory_host::member;
use crate::files;
use crate::world::{Act, Host, NodeId, World, ms, trace};

/// Few enough that the same file is often sent again.
const FILES: u8 = 24;
/// The researcher whom curators block and let in again.
pub const ADA: &str = "ada";

impl World {
    pub fn plan_curators(&mut self, length: Duration) {
        let acts: [(Act, &[u32]); 6] = [
            (World::deposit_some_file, &[4, 12]),
            (World::withdraw, &[0, 2, 5]),
            (World::list, &[0, 2]),
            (World::change_policy, &[0, 0, 4]),
            (World::retire, &[0, 0, 1]),
            (World::leave, &[0, 0, 0, 0, 0, 1]),
        ];
        let acts = acts.map(|(act, weights)| (act, *weights.choose(&mut self.random).unwrap()));
        for _ in 0..self.random.random_range(5..40) {
            let (act, _) = *acts.choose_weighted(&mut self.random, |(_, weight)| *weight).unwrap();
            let node = self.random.random_range(0..self.nodes.len());
            let time = length.mul_f64(self.random.random());
            self.after(time, Host::Outside, move |world| world.at_node(node, act));
        }
    }

    /// A node that is paused does it when it wakes.
    pub fn at_node(&mut self, node: NodeId, act: impl FnOnce(&mut World, NodeId) + 'static) {
        self.after(ms(0), Host::Node(node), move |world| act(world, node));
    }

    pub fn deposit_some_file(&mut self, node: NodeId) {
        let digest = files::digest(self.random.random_range(0..FILES));
        self.deposit(node, digest);
    }

    pub fn deposit(&mut self, node: NodeId, digest: Digest) {
        let is_old = self.directory.tails.are_of_the_earlier_release;
        let revision = if is_old { Revision::SECOND } else { Revision::CURRENT };
        self.deposit_as(node, digest, Provenance::of(revision));
    }

    pub fn deposit_as(&mut self, node: NodeId, digest: Digest, provenance: Provenance) {
        trace!(self, "curator: deposits {} at node {node}", files::name(&digest));
        let lab = self.nodes[node].lab;
        let sender = provenance.converted.map_or(Sender::Http, |_| Sender::Command);
        let provenance = Provenance { replaces: None, ..provenance };
        let upload = Upload { bytes: digest, provenance, sender, ..Upload::default() };
        self.request(node, Request::Admit, move |world, admitted| {
            if admitted.is_err() {
                return;
            }
            let was_retired = world.directory.has_retired(lab, &digest);
            let request = |context| Request::Upload(Box::new(Upload { context, ..upload }));
            world.submit(node, digest, request, move |world, outcome| {
                let Ok(Response::Uploaded(outcome)) = outcome else { return };
                let UploadOutcome::Saved(Receipt { number, digest, reading, .. }) = *outcome else {
                    return;
                };
                let is_retired = world.directory.has_retired(lab, &digest);
                let is_futile = was_retired.is_some() && is_retired == was_retired;
                assert!(!is_futile, "a retired deposit gets a receipt");
                let is_own = sender == Sender::Http
                    || Provenance { replaces: None, ..reading.provenance } == provenance;
                assert!(is_own, "a reading gets the receipt of another");
                world.note_receipt(node, number, digest);
                world.note_reading(lab, (number, digest), reading.provenance);
            });
        });
    }

    /// A curator names a deposit by the number on its receipt, and half the files by digest too.
    /// Neither ever stands for another deposit, even if the receipt's deposit was lost.
    pub fn withdraw(&mut self, node: NodeId) {
        let lab = self.nodes[node].lab;
        let promises = &mut self.promises[lab];
        let kept = promises.receipts.iter().map(|it| (it.0, it.1));
        let all = kept.chain(promises.lost_receipts.iter().copied());
        let Some((number, digest)) = all.choose(&mut self.random) else { return };
        if let Some(run) = self.chains.run_of(lab, &digest) {
            return self.withdraw_run(node, run);
        }
        // The lab asks the directory that first. One that was restored without the lab has no doubt.
        let is_in_doubt = self
            .directory
            .state
            .numbers_in_doubt(LabId(lab as u32))
            .is_some_and(|it| it.start <= number)
            || !self.directory.is_up
            || promises.was_forgotten && promises.has_lost_a_disk;
        let name =
            DepositName { number, digest: (digest[2] % 2 == 0 || is_in_doubt).then_some(digest) };
        promises.asked_to_withdraw.insert(digest);
        let losses = promises.losses;
        trace!(self, "curator: withdraws {name:?} at node {node}");
        self.remove(node, Request::Withdraw(name), move |world, copies| {
            if let Some(copies) = copies.filter(|_| world.promises[lab].losses == losses) {
                world.note_withdrawal(lab, digest, copies);
                if name.digest.is_none() && world.directory.restores > 0 {
                    world.count("withdrawals by number after a restore");
                }
            }
        });
    }

    /// A confirmed list has all that any node had confirmed before it was asked for.
    fn list(&mut self, node: NodeId) {
        let lab = self.nodes[node].lab;
        let Promises { receipts, withdrawals, losses, .. } = &self.promises[lab];
        let (receipts, withdrawals, losses) = (receipts.clone(), withdrawals.clone(), *losses);
        self.request(node, Request::CatchUp, move |world, outcome| {
            let machine = &world.nodes[node].running.as_ref().unwrap().machine;
            let Ok(list) = outcome.and_then(|_| machine.list()) else { return };
            if world.promises[lab].losses == losses {
                world.count("confirmed lists");
                let row_of = |digest| list.iter().find(|row| row.record.digest == digest);
                let is_whole = receipts.iter().all(|it| row_of(it.1).is_some());
                let is_live = |digest| row_of(digest).is_some_and(|row| !row.is_withdrawn);
                assert!(is_whole, "a confirmed list lacks a saved deposit");
                let is_old = withdrawals.iter().any(|it| is_live(it.0));
                assert!(!is_old, "a confirmed list lacks a withdrawal");
            }
        });
    }

    fn leave(&mut self, node: NodeId) {
        let lab = self.nodes[node].lab;
        self.promises[lab].was_asked_to_leave = true;
        self.remove(node, Request::Leave, move |world, copies| {
            if let Some(copies) = copies {
                world.note_departure(lab, copies);
            }
        });
    }

    /// If the removal must hold, `then` is told on how many disks it must be. One that is only
    /// recorded holds too, if the lab's one other node was stopped all the while.
    fn remove(
        &mut self,
        node: NodeId,
        removal: Request,
        then: impl FnOnce(&mut World, Option<usize>) + 'static,
    ) {
        let stop_of_the_other = move |world: &World| match world.nodes[node].peers[..] {
            [other] if world.nodes[other].running.is_none() => Some(world.nodes[other].run),
            _ => None,
        };
        let stop = stop_of_the_other(self);
        self.request(node, removal, move |world, outcome| {
            let was_stopped = stop.is_some() && stop == stop_of_the_other(world);
            let copies = match outcome {
                Ok(_) => Some(2),
                Err(Refusal::PeersUntold) if was_stopped => Some(1),
                Err(_) => None,
            };
            then(world, copies);
        });
    }

    /// Gateways do this, if they have heard of them. Their keeping is not simulated, so no promise is
    /// made of a retirement.
    pub fn give_back_retirements(&mut self) {
        let retirements = (0..).zip(&self.promises).flat_map(|(lab, promises)| {
            promises
                .asked_to_retire
                .iter()
                .map(move |digest| Revocation::Retirement(LabId(lab), *digest))
        });
        let retirements = Vec::from_iter(retirements.filter(|_| self.random.random()));
        self.later(move |world| {
            if world.directory.is_up {
                world.directory.state.apply(Command::RevokeAgain(retirements)).unwrap();
            }
        });
    }

    pub fn retire(&mut self, node: NodeId) {
        let lab = self.nodes[node].lab;
        let history = (1..).zip(self.directory.present_history(lab).to_vec());
        if let Some((number, digest)) =
            history.choose(&mut self.random).filter(|_| self.directory.is_up)
        {
            if self.directory.state.refuse_retiring(LabId(lab as u32), number).is_err() {
                return;
            }
            trace!(self, "administrator: retires {number} of lab {lab}");
            self.promises[lab].asked_to_retire.insert(digest);
            self.note_retirement(lab, digest);
            let _ = self
                .directory
                .state
                .apply(Command::RetireDeposit { lab: member(lab).name, number });
        }
    }

    /// Blocks Ada, lets her in again, or changes something else.
    fn change_policy(&mut self, node: NodeId) {
        let lab = self.nodes[node].lab;
        let choices =
            [(ADA, Some(Permission::Blocked)), (ADA, None), ("bo", Some(Permission::Trusted))];
        let (name, given) = *choices.choose(&mut self.random).unwrap();
        let edit = PolicyEdit { researchers: [(name.into(), given)].into(), ..Default::default() };
        let (began, unblocks) = (self.now, given.is_none());
        if unblocks {
            self.promises[lab].begin_unblocking();
        }
        self.request(node, Request::ChangePolicy(edit), move |world, outcome| match outcome {
            _ if unblocks => world.promises[lab].end_unblocking(world.now),
            Ok(Response::PolicyChanged(unreached)) if name == ADA => {
                world.count("blocks");
                world.promises[lab].note_block(began..world.now, unreached.is_empty());
            }
            _ => {}
        });
    }
}
