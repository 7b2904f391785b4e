//! The network between the replicas of a test.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// The slot that dials, and the slot that it dials.
pub type Route = [usize; 2];

/// What is sent to one slot by those that dial it.
#[derive(Default)]
pub struct Inlet {
    /// For each connection. Zero means no limit.
    pub bytes_per_second: AtomicU64,
    pub carried: AtomicU64,
}

impl Inlet {
    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 16 << 10];
        while let count @ 1.. = from.read(&mut buffer).await? {
            self.carried.fetch_add(count as u64, Relaxed);
            if let rate @ 1.. = self.bytes_per_second.load(Relaxed) {
                tokio::time::sleep(Duration::from_secs_f64(count as f64 / rate as f64)).await;
            }
            to.write_all(&buffer[..count]).await?;
        }
        Ok(())
    }
}

/// Returns an address that leads to `target` while `route` is not among the `cuts`.
pub async fn relay(
    route: Route,
    target: String,
    inlet: Arc<Inlet>,
    cuts: watch::Receiver<Vec<Route>>,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (target, inlet, mut cuts) = (target.clone(), inlet.clone(), cuts.clone());
            tokio::spawn(async move {
                let back = Inlet::default();
                tokio::select! {
                    biased;
                    _ = cuts.wait_for(|cut| cut.contains(&route)) => {}
                    _ = forward(near, &target, &inlet, &back) => {}
                }
            });
        }
    });
    address
}

/// Returns an address that leads to `target`, whose replies come no faster than this.
pub async fn thin_line(target: String, bytes_per_second: u64) -> String {
    line(target, [0, bytes_per_second]).await
}

/// Likewise for the requests.
pub async fn thin_uplink(target: String, bytes_per_second: u64) -> String {
    line(target, [bytes_per_second, 0]).await
}

/// The rates are those there and back, and zero is no limit.
async fn line(target: String, rates: [u64; 2]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let target = target.clone();
            let [there, back] =
                rates.map(|it| Inlet { bytes_per_second: it.into(), ..Inlet::default() });
            tokio::spawn(async move { forward(near, &target, &there, &back).await });
        }
    });
    address
}

async fn forward(mut near: TcpStream, target: &str, inlet: &Inlet, back: &Inlet) -> io::Result<()> {
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    tokio::select! {
        sent = inlet.carry(from_near, to_far) => sent,
        answered = back.carry(from_far, to_near) => answered,
    }
}
