use serde_json::Value;

use crate::operator::*;

#[tokio::test]
async fn a_gateway_counts_waits_partial_answers_and_refusals_and_names_nobody() {
    let mut operator = Operator::of_labs(3).await;
    let query = operator.write_run();
    let read = async |operator: &Operator| operator.mesh.metrics("gateway-0-0").await.unwrap();
    let search = async || operator.search(&query).await;
    eventually("an answer is complete", search, |answer| answer["status"] == "complete").await;
    assert!(read(&operator).await["batches_complete_total"] >= 1.0);

    operator.run("admin suspend-lab lab-0001");
    operator.run("admin suspend-lab lab-0002");
    let lacks_both = |answer: &Value| answer["coverage"]["missing"]["lab-0002"] == "suspended";
    eventually("both are missing", search, lacks_both).await;
    let (before, began) = (read(&operator).await, std::time::Instant::now());
    for _ in 0..3 {
        assert!(lacks_both(&search().await));
    }
    assert_eq!(operator.search_as(0, "nobody's", &query).await.0, 401);
    let after = read(&operator).await;
    let rise = |series: &str| after[series] - before[series];
    assert_eq!(rise(r#"partial_answers_total{reason="suspended"}"#), 3.0);
    assert_eq!(rise(r#"missing_labs_total{reason="suspended"}"#), 6.0);
    assert_eq!(rise(r#"search_seconds_bucket{le="+Inf"}"#), 3.0);
    // A request that comes while its gateway stands still counts from the start of that pause.
    assert!((1e-6..began.elapsed().as_secs_f64() + 1.0).contains(&rise("search_seconds_sum")));
    let totals = ["answered", "complete", "refused"].map(|it| rise(&format!("batches_{it}_total")));
    assert_eq!(totals, [3.0, 0.0, 0.0]);

    let researcher = &operator.mesh.file.researchers[0].name;
    for node in &operator.mesh.file.nodes {
        let page = get(&format!("{}/metrics", node.status_url.as_ref().unwrap())).await.1;
        assert!(!page.contains("lab-000") && !page.contains(researcher), "{page}");
    }

    (0..3).for_each(|slot| operator.mesh.kill(&format!("directory-{slot}")));
    operator.mesh.restart("gateway-0-0").unwrap();
    let is_back = async || operator.mesh.metrics("gateway-0-0").await.is_some();
    eventually("the gateway is back", is_back, |is_back| *is_back).await;
    assert_eq!(operator.search(&query).await["status"], 503);
    let page = read(&operator).await;
    assert_eq!(page[r#"refusals_total{reason="directory"}"#], 1.0);
    assert_eq!(page["batches_refused_total"], 1.0);
}
