//! One request and its response, on a connection that then ends.
//!
//! The parsing is httparse's. Since no second request can follow, nothing that is misread in one can be
//! taken for another, and a body needs only its length.

use http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{Method, Request, StatusCode};
use std::io::{self, Write};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Of a request's line and headers.
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 64;
const MAX_BODY_BYTES: usize = 128 << 10;

pub type Response = http::Response<Vec<u8>>;

/// A status, and what to tell the user.
pub struct Refused(pub StatusCode, pub &'static str);

const MALFORMED: Refused = Refused(StatusCode::BAD_REQUEST, "That is not an HTTP/1.1 request.");

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub struct Exchange {
    socket: Box<dyn Socket>,
    unread: Vec<u8>,
    wants_only_headers: bool,
}

impl Exchange {
    pub fn new(socket: impl Socket + 'static) -> Exchange {
        Exchange { socket: Box::new(socket), unread: Vec::new(), wants_only_headers: false }
    }

    pub async fn head(&mut self) -> Result<Request<()>, Refused> {
        loop {
            let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
            let mut parsed = httparse::Request::new(&mut headers);
            if let httparse::Status::Complete(length) = parsed.parse(&self.unread).map_err(|_| MALFORMED)? {
                let line =
                    Request::builder().method(parsed.method.unwrap_or("")).uri(parsed.path.unwrap_or(""));
                let head = parsed.headers.iter().fold(line, |head, it| head.header(it.name, it.value));
                let request = head.body(()).map_err(|_| MALFORMED)?;
                self.wants_only_headers = request.method() == Method::HEAD;
                self.unread.drain(..length);
                return Ok(request);
            }
            if self.unread.len() > MAX_HEAD_BYTES {
                return Err(Refused(
                    StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "The headers are too long.",
                ));
            }
            self.fill().await?;
        }
    }

    pub async fn body(&mut self, request: &Request<()>) -> Result<Vec<u8>, Refused> {
        let length = request.headers().get(CONTENT_LENGTH).and_then(|text| text.to_str().ok()?.parse().ok());
        let length = length.filter(|_| !request.headers().contains_key(TRANSFER_ENCODING));
        let length: usize = length.ok_or(Refused(StatusCode::LENGTH_REQUIRED, "Send a Content-Length."))?;
        if length > MAX_BODY_BYTES {
            return Err(Refused(StatusCode::PAYLOAD_TOO_LARGE, "Send at most 128 KiB."));
        }
        while self.unread.len() < length {
            self.fill().await?;
        }
        Ok(self.unread.drain(..length).collect())
    }

    /// Returns when the client has hung up, or has sent much more than any request has.
    pub async fn closed(&mut self) {
        while self.unread.len() < 2 * MAX_BODY_BYTES && self.fill().await.is_ok() {}
    }

    pub async fn respond(&mut self, response: &Response) -> io::Result<()> {
        let (mut bytes, body) = (Vec::new(), response.body());
        write!(
            bytes,
            "HTTP/1.1 {}\r\nconnection: close\r\ncontent-length: {}\r\n",
            response.status(),
            body.len()
        )?;
        for (name, value) in response.headers() {
            bytes.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
        }
        bytes.extend(b"\r\n");
        self.socket.write_all(&bytes).await?;
        self.socket.write_all(if self.wants_only_headers { &[] } else { body }).await?;
        self.socket.shutdown().await
    }

    async fn fill(&mut self) -> Result<(), Refused> {
        let mut piece = [0; 4 << 10];
        let count = self.socket.read(&mut piece).await.ok().filter(|&count| count > 0).ok_or(MALFORMED)?;
        self.unread.extend(&piece[..count]);
        Ok(())
    }
}
