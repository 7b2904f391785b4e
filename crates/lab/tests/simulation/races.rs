//! Scenes in which several curators act on one deposit at once, with no fault.

use std::cell::RefCell;
use std::rc::Rc;

use context::DepositContext;
use spectra::shorten;
use spectramesh_lab::machine::{ContextOf, DepositName, Event, Refusal, Request};

use crate::files::digest;
use crate::node::Outcome;
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    /// Returns as soon as the first node has the correction in its ledger.
    fn begin_correcting(&mut self, seen: Option<String>) -> Rc<RefCell<Option<Outcome>>> {
        let subject = ContextOf::Deposit(DepositName { number: 1, digest: Some(digest(1)) }, seen);
        let (context, reply) =
            (DepositContext::decode("rat").unwrap(), Rc::new(RefCell::new(None)));
        let own = reply.clone();
        let request = Request::SetContext(subject, context.clone());
        self.request(0, request, move |_, outcome| *own.borrow_mut() = Some(outcome));
        let held = |it: &World| it.first_machine().context_of(&digest(1)).cloned();
        self.run_until(|it| held(it).is_some_and(|it| it.context == context));
        reply
    }
}

#[test]
fn a_correction_that_a_replacement_inherits_is_not_called_refused() {
    let mut inherited = 0;
    for mut world in worlds() {
        world.save([1]);
        world.give_first_deposit("human");
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.mean_to_replace(digest(2));
        let reply = world.begin_correcting(None);
        world.record_replacement(2);
        world.send(0, Event::SyncRequested);
        world.run_for(ms(20_000));
        let refusal = reply.take().unwrap().err();
        let heir = world.first_machine().context_of(&digest(2)).unwrap();
        if let Some(refusal) =
            refusal.filter(|_| heir.context == DepositContext::decode("rat").unwrap())
        {
            assert_eq!(refusal, Refusal::ContextOvertaken);
            inherited += 1;
        }
        // A repeat has written nothing.
        let subject = ContextOf::Deposit(DepositName { number: 1, digest: Some(digest(1)) }, None);
        world.request(0, Request::SetContext(subject, DepositContext::default()), |_, it| {
            assert_eq!(it.err(), Some(Refusal::ContextMoved(2, digest(2))));
        });
        world.run_for(ms(5000));
    }
    assert!(inherited > 0, "the scene did not come about");
}

#[test]
fn a_correction_is_not_refused_for_the_change_that_it_has_made_itself() {
    for mut world in worlds().filter(|world| world.nodes.len() > 1) {
        world.save([1]);
        world.give_first_deposit("human");
        let listed = world.first_machine().list().unwrap().remove(0).context_version;
        world.mean_to_replace(digest(2));
        let (new, old) = (digest(2), digest(1));
        let subject = ContextOf::Replacement { new, old, name: shorten(&old), emptied: Vec::new() };
        let given = DepositContext::decode("mouse").unwrap();
        world.request(1, Request::SetContext(subject, given), |_, _| ());
        let reply = world.begin_correcting(Some(listed));
        world.run_for(ms(20_000));
        assert!(!matches!(reply.take().unwrap(), Err(Refusal::ContextChanged(_))));
    }
}

#[test]
fn a_replacement_that_a_keeping_let_another_pass_gets_no_receipt() {
    for mut world in worlds() {
        world.save([1]);
        world.keep_first_deposit();
        world.find_replacement(digest(2), None);
        world.mean_to_replace(digest(3));
        world.find_replacement(digest(3), None);
        assert_eq!(world.published(), (3, vec![1]));
        let send = |world: &mut World, file, is_taken| {
            let request = Request::MeanToReplace(digest(file), shorten(&digest(1)), None);
            world.request(0, request, move |_, outcome| assert_eq!(outcome.is_ok(), is_taken));
            world.run_for(ms(3000));
        };
        send(&mut world, 2, false);
        send(&mut world, 3, true);
        world.withdraw_number(3, Some(Refusal::RivalStays(2, digest(2))));
        send(&mut world, 2, true);
    }
}
