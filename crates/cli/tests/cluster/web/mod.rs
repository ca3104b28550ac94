//! The HTTP port: who gets in, the metrics under the real Prometheus, and the dashboard in a real browser.

mod dashboard;
mod metrics;
mod port;

use crate::harness::Cluster;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::TcpStream;

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub head: String,
    pub body: String,
}

/// Sends these very bytes. The status is 0 if no response came.
fn send(address: &str, request: &[u8]) -> Reply {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let _ = socket.write_all(request);
    let _ = socket.read_to_string(&mut response);
    let (head, body) = response.split_once("\r\n\r\n").unwrap_or_default();
    let status = head.split(' ').nth(1).map_or(0, |status| status.parse().unwrap());
    Reply { status, head: head.into(), body: body.into() }
}

pub fn get(address: &str, path: &str, password: &str) -> Reply {
    send(address, format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {password}\r\n\r\n").as_bytes())
}

fn post_sql(address: &str, statements: &str, password: &str) -> Reply {
    let headers = format!("Content-Type: application/sql\r\nContent-Length: {}", statements.len());
    let head = format!("POST /sql HTTP/1.1\r\nAuthorization: Bearer {password}\r\n{headers}");
    send(address, format!("{head}\r\n\r\n{statements}").as_bytes())
}

impl Reply {
    #[track_caller]
    fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|_| panic!("{self:?}"))
    }
}

impl Cluster {
    /// The `host:port` of a store's HTTP port.
    pub fn http(&self, store: &str) -> String {
        self.node(store).http.unwrap().strip_prefix("http://").unwrap().into()
    }

    pub fn observers_password(&self) -> String {
        self.run(&["dashboard", "--password"]).ok().text().trim().into()
    }
}
