//! Without credentials only the health check and the empty page answer, and nothing that is sent costs much.

use super::{get, post_sql, send};
use crate::harness::{Cluster, eventually, noise};
use serde_json::json;
use std::io::Write;
use std::net::TcpStream;
use tablestack_net::Gate;

const PATHS: [&str; 4] = ["/metrics", "/sql", "/sign-in", "/nothing"];

/// Also of a role that could not ask a store for its own.
fn password_of(cluster: &Cluster, file: &str) -> String {
    let store = tablestack::bootstrap::StoreFile::load(cluster.path("store.toml").as_ref()).unwrap();
    let holder = cluster.access(file);
    Gate::new(&store.access).password(holder.credential().unwrap())
}

#[test]
fn each_role_gets_what_it_may_and_a_stranger_only_the_health_check_and_the_empty_page() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.with_job("submit", "job", [json!({"id": "a", "sim": {}})]).ok();
    let (store, observer) = (&cluster.http("store-2"), &cluster.observers_password());
    let (admin, worker) = (&password_of(&cluster, "access.toml"), &password_of(&cluster, "worker.toml"));
    assert_eq!(send(store, b"GET /health HTTP/1.1\r\n\r\n").body, "ok\n");
    let page = send(store, b"GET / HTTP/1.1\r\n\r\n");
    assert_eq!(page.body, include_str!("../../../../gateways/web/page/index.html"));
    assert_eq!(send(store, b"GET /main.js HTTP/1.1\r\n\r\n").status, 200);
    for path in PATHS {
        assert_eq!(send(store, format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).status, 401, "{path}");
        assert_eq!(get(store, path, &observer.replace("observer", "admin")).status, 401, "{path}");
    }
    assert_eq!(post_sql(store, "select 1", "").status, 401);
    assert_eq!([get(store, "/metrics", worker).status, post_sql(store, "select 1", worker).status], [403; 2]);
    assert_eq!([get(store, "/", observer).status, get(store, "/metrics", admin).status], [200; 2]);

    let cancel =
        |password| post_sql(store, "call cancel_job('job')", password).json()["error"]["state"].clone();
    assert_eq!((cancel(observer), cancel(admin)), (json!("42501"), json!(null)));
    // The session that the administrator has just left is the next to be used.
    assert_eq!(cancel(observer), "42501");

    assert_eq!(get(store, &format!("/sign-in?key={admin}"), "").status, 403);
    let signed_in = get(store, &format!("/sign-in?key={observer}"), "");
    assert_eq!((signed_in.status, signed_in.head.contains("set-cookie")), (200, false));
    let form = format!("POST /sql HTTP/1.1\r\nAuthorization: Bearer {observer}\r\nContent-Length: 0\r\n\r\n");
    assert_eq!(send(store, form.as_bytes()).status, 415);

    cluster.run(&["credentials", "revoke", "observer"]).ok();
    eventually("the password is refused", || post_sql(store, "select 1", observer).status == 401);
    assert!(!cluster.log("store-2").contains(observer.rsplit('-').next().unwrap()));
}

#[test]
fn strangers_and_oversized_requests_and_answers_stop_nothing() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (store, password) = (&cluster.http("store-1"), &cluster.observers_password());
    let idle: Vec<_> = (0..300).map(|_| TcpStream::connect(store).unwrap()).collect();
    idle.iter().for_each(|mut socket| drop(socket.write_all(b"GET / HTTP/1.1\r\nSlow: ")));
    for seed in 0..8 {
        let start: &[u8] = if seed % 2 == 0 { b"" } else { b"\x16\x03\x01\x00\x40" };
        assert_ne!(send(store, &[start, &noise(seed, 1 << 20)].concat()).status, 200);
    }
    assert_eq!(get(store, "/", &"x".repeat(100_000)).status, 431);
    assert_eq!(post_sql(store, &" ".repeat(200_000), password).status, 413);

    let answer = |statements| post_sql(store, statements, password).json();
    let endless = answer("select * from generate_series(1, 9000000000000000)");
    assert_eq!(endless["tables"][0]["rows"].as_array().unwrap().len(), 5000);
    assert!(endless["error"]["message"].as_str().unwrap().contains("cut short"));
    assert!(answer("select repeat('x', 5000000)")["error"].is_object());
    assert_eq!(answer("select repeat('x', 2000000000)")["error"]["state"], "53200");
    let table = json!({"columns": [{"name": "n", "kind": "number"}, {"name": "t", "kind": "text"}], "rows": [["0", null]]});
    assert_eq!(
        answer("select count(*) as n, max(id) as t from tasks"),
        json!({"tables": [table], "error": null})
    );
    cluster.await_health();
}
