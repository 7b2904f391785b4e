//! Keeping a link to an aggregator up for as long as a node runs.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Connection, Endpoint, NetError, Service};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Short, since a lab counts as healthy again five seconds after a fault.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A link that lasted so long was not turned away, so its loss is a new fault.
const SETTLED: Duration = Duration::from_secs(3);

/// Dials `stripes` connections to `address`, serves them until they fail, and starts again.
pub async fn redial<Served: Future<Output = anyhow::Result<()>>>(
    endpoint: Endpoint,
    address: String,
    stripes: usize,
    serve: impl FnMut(Vec<Connection>) -> Served,
) {
    redial_and_report(endpoint, address, stripes, serve, |_| {}).await;
}

/// Like [`redial`], and says why whenever no connection comes about.
pub async fn redial_and_report<Served: Future<Output = anyhow::Result<()>>>(
    endpoint: Endpoint,
    address: String,
    stripes: usize,
    mut serve: impl FnMut(Vec<Connection>) -> Served,
    report: impl Fn(&NetError),
) {
    let mut pause = FIRST_PAUSE;
    loop {
        let dials = (0..stripes).map(|_| endpoint.dial(&address, Service::Search));
        match futures::future::try_join_all(dials).await.inspect_err(&report) {
            Ok(connections) => {
                tracing::info!(address, "connected to an aggregator");
                let connected = Instant::now();
                let error = serve(connections).await.err().map(|error| format!("{error:#}"));
                tracing::warn!(address, error, "lost the link to an aggregator");
                if connected.elapsed() > SETTLED {
                    pause = FIRST_PAUSE;
                }
            }
            Err(error) if pause == FIRST_PAUSE => tracing::warn!(address, %error, "cannot connect"),
            Err(_) => {}
        }
        // Jitter, so that a restarted aggregator's labs do not all shake hands at once.
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}
