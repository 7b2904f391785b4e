//! Reaching a node through the proxy that the environment names.

use std::time::Duration;

use proxy::Proxy;
use reqwest::Url;
use tokio::net::TcpStream;

use crate::Error;
use crate::retries::AttemptError;

const LONGEST_INQUIRY: Duration = Duration::from_secs(2);

/// The rule that sends this node's requests, and no others, through its proxy, if it has one.
pub(crate) fn route_to(node: &Url) -> Result<Option<reqwest::Proxy>, Error> {
    let target = target_of(node);
    let proxy = Proxy::for_target(&target).map_err(|error| Error::Proxy(error.to_string()))?;
    Ok(proxy.map(|proxy| {
        let place = format!("http://{}", proxy.address());
        let route =
            reqwest::Proxy::custom(move |url| (target_of(url) == target).then(|| place.clone()));
        proxy.authorization().cloned().into_iter().fold(route, reqwest::Proxy::custom_http_auth)
    }))
}

/// Asks for the tunnel once more, since reqwest does not pass on what the proxy answered. Gives
/// nothing if no proxy is to blame.
pub(crate) async fn fault_on_the_way_to(node: &Url) -> Option<AttemptError> {
    let target = target_of(node);
    let proxy = Proxy::for_target(&target).ok()??;
    let inquiry =
        async { proxy.tunnel(&mut TcpStream::connect(proxy.address()).await?, &target).await };
    let error = tokio::time::timeout(LONGEST_INQUIRY, inquiry).await.ok()?.err()?;
    let failure = if error.is_refusal() { AttemptError::Barred } else { AttemptError::Unreachable };
    Some(failure(format!("{proxy} {error}")))
}

fn target_of(url: &Url) -> String {
    format!("{}:{}", url.host_str().unwrap_or_default(), url.port_or_known_default().unwrap_or(0))
}
