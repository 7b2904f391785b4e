//! An aggregator's place in the tree: its links upward, and what it tells the directory of itself.

use std::sync::Arc;

use directory::DirectoryClient;
use directory::tree::{self, Parents, Registration, Seeker, Tree, Uplink, Wishes};
use net::{Endpoint, striped};
use search::wire::MAX_FRAME_BYTES;
use search::{Aggregator, ParentNode, Route};

use super::labs::LabLinks;
use crate::config::AggregatorConfig;
use crate::driver::Driver;

pub fn wishes(config: &AggregatorConfig) -> Wishes {
    Wishes {
        seeker: if config.is_top_tier() { Seeker::Nobody } else { Seeker::Leaf },
        listed: config.parents.clone(),
        region: config.region.clone(),
        ..Wishes::default()
    }
}

/// Never returns.
pub async fn keep(
    config: AggregatorConfig,
    tree: Arc<Tree>,
    endpoint: Endpoint,
    directory: DirectoryClient,
    driver: Arc<Driver<Aggregator>>,
    labs: Arc<LabLinks>,
) {
    tokio::spawn(tree::keep_linked(tree.clone(), endpoint, Regionals(driver.clone())));
    let describe = || {
        let (routes, children) = (driver.handle(|own, _| own.routes()), driver.children_heard());
        let is_top_tier = config.is_top_tier();
        // A regional accepts labs until its first leaf has dialled it, but wants none.
        let is_for_labs = !is_top_tier
            || config.accepts_labs == Some(true)
            || children.iter().any(|(lab, _)| lab.is_some());
        let gone = routes.iter().filter(|route| route.cost == Route::GONE);
        Registration {
            address: config.address.as_ref().unwrap_or(&config.listen).clone(),
            is_top_tier,
            takes_labs: is_for_labs && labs.are_accepted(),
            is_cut_off: !is_top_tier && !driver.has_parent(),
            children,
            load: routes.iter().filter(|route| is_load(route.cost)).count() as u32,
            labs_gone: gone.map(|route| route.lab).collect(),
            ..Registration::default()
        }
    };
    let forget = |labs: &[_]| driver.handle(|own, now| own.forget_labs(labs, now));
    directory::register_forever(tree, directory, describe, forget).await;
}

/// A lab that is stalled or catching up will be back. One that has two better leaves is leaving.
fn is_load(cost: u8) -> bool {
    cost < 2 || (Route::cost_of(0, true)..=Route::DOWN).contains(&cost)
}

struct Regionals(Arc<Driver<Aggregator>>);

impl Parents for Regionals {
    async fn serve(&self, mut link: Uplink) -> anyhow::Result<()> {
        self.0.clone().serve_parent(striped::plain(link.stripes.remove(0), MAX_FRAME_BYTES)).await
    }
}
