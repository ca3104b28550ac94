//! Who is asking, and for what.
//!
//! The password is that of the SQL port, and the same [`Gate`] checks it. A program sends it as a bearer
//! token or by basic authentication. A browser has it in a cookie, which only an observer is ever given.

use crate::exchange::{Exchange, Refused, Response};
use crate::work::{ReportedReruns, Work};
use crate::{metrics, statements};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::{self, HeaderMap, HeaderName, HeaderValue};
use http::{Method, Request, StatusCode};
use std::sync::Arc;
use tablestack_net::{Credential, Gate, Pass, Right, Role};
use tablestack_sql::Sessions;
use tablestack_store::Instruments;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// Requests that have shown a password, and whose answer has not yet been read.
const REQUESTS: usize = 64;
/// Of those, the ones to `/sql`. So however many queries are slow, there is room for a scrape.
const QUERIES_WAITING: usize = 32;
/// Of those, the ones that have a session.
const QUERIES_RUNNING: usize = 8;

const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const HTML: &str = "text/html; charset=utf-8";
/// These hold nothing of the cluster, and so need no password.
const PAGE: [(&str, &str, &str); 15] = [
    ("/", HTML, include_str!("../page/index.html")),
    ("/job", HTML, include_str!("../page/job.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/job.js", SCRIPT, include_str!("../page/job.js")),
    ("/steps.js", SCRIPT, include_str!("../page/steps.js")),
    ("/timeline.js", SCRIPT, include_str!("../page/timeline.js")),
    ("/day.js", SCRIPT, include_str!("../page/day.js")),
    ("/panels.js", SCRIPT, include_str!("../page/panels.js")),
    ("/lineage.js", SCRIPT, include_str!("../page/lineage.js")),
    ("/tools.js", SCRIPT, include_str!("../page/tools.js")),
    ("/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/sign-in.js", SCRIPT, include_str!("../page/sign-in.js")),
    ("/kit.js", SCRIPT, include_str!("../page/kit.js")),
];
/// Security headers. Names and errors come from users, and if one is ever taken for markup, it can run and fetch
/// nothing.
const PRECAUTIONS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'; base-uri 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

pub struct Site {
    gate: Gate,
    sessions: Sessions,
    instruments: Instruments,
    reruns: Mutex<ReportedReruns>,
    requests: Arc<Semaphore>,
    waiting: Semaphore,
    running: Semaphore,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    Encrypted,
    Local,
    Exposed,
}

pub enum Admission {
    /// The answer to a request that needs no password.
    Public(Response),
    Granted(Box<Admitted>),
}

pub struct Admitted {
    pub visit: Visit,
    pub pass: Pass,
    pub place: OwnedSemaphorePermit,
}

pub struct Visit {
    request: Request<()>,
    caller: Credential,
}

const BUSY: Refused =
    Refused(StatusCode::SERVICE_UNAVAILABLE, "This store has too many requests; try again.");

impl Site {
    pub fn new(gate: Gate, sessions: Sessions, instruments: Instruments) -> Site {
        Site {
            gate,
            sessions,
            instruments,
            reruns: Mutex::default(),
            requests: Arc::new(Semaphore::new(REQUESTS)),
            waiting: Semaphore::new(QUERIES_WAITING),
            running: Semaphore::new(QUERIES_RUNNING),
        }
    }

    pub fn admit(&self, request: Request<()>, transport: Transport) -> Result<Admission, Refused> {
        let password = match request.uri().path() {
            "/health" => return Ok(Admission::Public(reply(StatusCode::OK, TEXT, "ok\n"))),
            _ if transport == Transport::Exposed => {
                return Err(Refused(
                    StatusCode::FORBIDDEN,
                    "From another machine, use https:// on this port.",
                ));
            }
            "/sign-in" => request.uri().query().and_then(|query| Some(query.strip_prefix("key=")?.into())),
            path => match PAGE.iter().find(|(own, ..)| *own == path && is_get(request.method())) {
                Some(&(_, kind, text)) => return Ok(Admission::Public(reply(StatusCode::OK, kind, text))),
                None => self.password_in(request.headers()),
            },
        };
        let password = password.unwrap_or_default();
        let unknown =
            Refused(StatusCode::UNAUTHORIZED, "Sign in with the link that `tablestack dashboard` prints.");
        let pass = self.gate.admit_password(&password).ok_or(unknown)?;
        if !pass.role().may(Right::Watch) {
            return Err(Refused(StatusCode::FORBIDDEN, "This credential may not watch; use an observer's."));
        }
        let place = self.requests.clone().try_acquire_owned().map_err(|_| BUSY)?;
        Ok(Admission::Granted(Box::new(Admitted {
            visit: Visit { request, caller: pass.credential() },
            pass,
            place,
        })))
    }

    pub async fn answer(&self, visit: Visit, exchange: &mut Exchange) -> Result<Response, Refused> {
        let (path, method) = (visit.request.uri().path(), visit.request.method());
        match path {
            "/sign-in" if is_get(method) => self.sign_in(&visit),
            "/metrics" if is_get(method) => {
                let mut readings = self.instruments.read(Work::of).await;
                self.reruns.lock().await.keep_from_falling(&mut readings);
                Ok(reply(StatusCode::OK, metrics::FORMAT, metrics::report(&readings)))
            }
            "/sql" if method == Method::POST => self.query(&visit, exchange).await,
            _ => Err(Refused(StatusCode::NOT_FOUND, "There are GET /, /metrics and /health, and POST /sql.")),
        }
    }

    fn password_in(&self, headers: &HeaderMap) -> Option<String> {
        let authorization = headers.get(header::AUTHORIZATION)?;
        let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("basic") {
            let user_and_password = String::from_utf8(BASE64_STANDARD.decode(token).ok()?).ok()?;
            return user_and_password.split_once(':').map(|(_, password)| password.into());
        }
        scheme.eq_ignore_ascii_case("bearer").then(|| token.into())
    }

    /// A link ends up in histories and chats, so it must not be able to change anything.
    fn sign_in(&self, visit: &Visit) -> Result<Response, Refused> {
        match visit.caller.role {
            Role::Observer => Ok(reply(StatusCode::OK, HTML, include_str!("../page/sign-in.html"))),
            _ => Err(Refused(StatusCode::FORBIDDEN, "Only an observer signs in by a link.")),
        }
    }

    async fn query(
        &self,
        Visit { request, caller, .. }: &Visit,
        exchange: &mut Exchange,
    ) -> Result<Response, Refused> {
        // Another site's page cannot send this type without asking first, and is never told yes.
        if request.headers().get(header::CONTENT_TYPE).is_none_or(|kind| kind != "application/sql") {
            return Err(Refused(StatusCode::UNSUPPORTED_MEDIA_TYPE, "Send Content-Type: application/sql."));
        }
        let _waiting = self.waiting.try_acquire().map_err(|_| BUSY)?;
        let body = exchange.body(request).await?;
        let run = async {
            let _running = self.running.acquire().await;
            statements::run(self.sessions.open(*caller), &String::from_utf8_lossy(&body)).await
        };
        tokio::select! {
            answer = run => Ok(reply(StatusCode::OK, "application/json", answer)),
            () = exchange.closed() => Err(Refused(StatusCode::BAD_REQUEST, "To hang up is to cancel.")),
        }
    }
}

fn is_get(method: &Method) -> bool {
    matches!(*method, Method::GET | Method::HEAD)
}

pub fn refusal(Refused(status, why): Refused) -> Response {
    let mut response = reply(status, TEXT, format!("{why}\n"));
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

fn reply(status: StatusCode, kind: &'static str, body: impl Into<Vec<u8>>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    let headers = PRECAUTIONS.into_iter().chain([(header::CONTENT_TYPE, kind)]);
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
