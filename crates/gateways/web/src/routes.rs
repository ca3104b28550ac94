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
const COOKIE_SECONDS: u32 = 30 * 86_400;

const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const PAGE: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/job", "text/html; charset=utf-8", include_str!("../page/job.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/job.js", SCRIPT, include_str!("../page/job.js")),
    ("/steps.js", SCRIPT, include_str!("../page/steps.js")),
    ("/panels.js", SCRIPT, include_str!("../page/panels.js")),
    ("/tools.js", SCRIPT, include_str!("../page/tools.js")),
    ("/chart.js", SCRIPT, include_str!("../page/chart.js")),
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
    /// A host's cookies are shared by all its ports, and so by all its clusters.
    cookie: String,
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

pub struct Admitted {
    pub visit: Visit,
    pub pass: Pass,
    pub place: OwnedSemaphorePermit,
}

pub struct Visit {
    request: Request<()>,
    transport: Transport,
    caller: Credential,
    password: String,
}

const BUSY: Refused =
    Refused(StatusCode::SERVICE_UNAVAILABLE, "This store has too many requests; try again.");

impl Site {
    pub fn new(cluster: &str, gate: Gate, sessions: Sessions, instruments: Instruments) -> Site {
        Site {
            cookie: format!("tablestack-{cluster}"),
            gate,
            sessions,
            instruments,
            reruns: Mutex::default(),
            requests: Arc::new(Semaphore::new(REQUESTS)),
            waiting: Semaphore::new(QUERIES_WAITING),
            running: Semaphore::new(QUERIES_RUNNING),
        }
    }

    /// Returns nothing for the health check, which needs no admission.
    pub fn admit(&self, request: Request<()>, transport: Transport) -> Result<Option<Admitted>, Refused> {
        let password = match request.uri().path() {
            "/health" => return Ok(None),
            _ if transport == Transport::Exposed => {
                return Err(Refused(
                    StatusCode::FORBIDDEN,
                    "From another machine, use https:// on this port.",
                ));
            }
            "/sign-in" => request.uri().query().and_then(|query| Some(query.strip_prefix("key=")?.into())),
            _ => self.password_in(request.headers()),
        };
        let password = password.unwrap_or_default();
        let unknown =
            Refused(StatusCode::UNAUTHORIZED, "Sign in with the link that `tablestack dashboard` prints.");
        let pass = self.gate.admit_password(&password).ok_or(unknown)?;
        if !pass.role().may(Right::Watch) {
            return Err(Refused(StatusCode::FORBIDDEN, "This credential may not watch; use an observer's."));
        }
        let place = self.requests.clone().try_acquire_owned().map_err(|_| BUSY)?;
        Ok(Some(Admitted {
            visit: Visit { request, transport, caller: pass.credential(), password },
            pass,
            place,
        }))
    }

    pub async fn answer(&self, visit: Visit, exchange: &mut Exchange) -> Result<Response, Refused> {
        let (path, method) = (visit.request.uri().path(), visit.request.method());
        let is_get = matches!(*method, Method::GET | Method::HEAD);
        match (path, PAGE.iter().find(|(own, ..)| *own == path)) {
            (_, Some(&(_, kind, text))) if is_get => Ok(reply(StatusCode::OK, kind, text)),
            ("/sign-in", _) if is_get => self.sign_in(&visit),
            ("/metrics", _) if is_get => {
                let mut readings = self.instruments.read(Work::of).await;
                self.reruns.lock().await.keep_from_falling(&mut readings);
                Ok(reply(StatusCode::OK, metrics::FORMAT, metrics::report(&readings)))
            }
            ("/sql", _) if method == Method::POST => self.query(&visit, exchange).await,
            _ => Err(Refused(StatusCode::NOT_FOUND, "There are GET /, /metrics and /health, and POST /sql.")),
        }
    }

    fn password_in(&self, headers: &HeaderMap) -> Option<String> {
        let Some(authorization) = headers.get(header::AUTHORIZATION) else {
            let cookies = headers.get_all(header::COOKIE).iter().filter_map(|line| line.to_str().ok());
            let mut cookies =
                cookies.flat_map(|line| line.split(';')).filter_map(|it| it.trim().split_once('='));
            return cookies.find(|(name, _)| *name == self.cookie).map(|(_, password)| password.into());
        };
        let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("basic") {
            let user_and_password = String::from_utf8(BASE64_STANDARD.decode(token).ok()?).ok()?;
            return user_and_password.split_once(':').map(|(_, password)| password.into());
        }
        scheme.eq_ignore_ascii_case("bearer").then(|| token.into())
    }

    /// A link ends up in histories and chats, so it must not be able to change anything.
    fn sign_in(&self, Visit { transport, caller, password, .. }: &Visit) -> Result<Response, Refused> {
        let secure = if *transport == Transport::Encrypted { "; Secure" } else { "" };
        let cookie =
            format!("{}={password}; Max-Age={COOKIE_SECONDS}; HttpOnly; SameSite=Lax{secure}", self.cookie);
        let cookie = HeaderValue::try_from(cookie).ok().filter(|_| caller.role == Role::Observer);
        let cookie = cookie.ok_or(Refused(StatusCode::FORBIDDEN, "Only an observer signs in by a link."))?;
        let mut response = reply(StatusCode::SEE_OTHER, TEXT, "");
        response
            .headers_mut()
            .extend([(header::SET_COOKIE, cookie), (header::LOCATION, HeaderValue::from_static("/"))]);
        Ok(response)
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

pub fn health() -> Response {
    reply(StatusCode::OK, TEXT, "ok\n")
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
