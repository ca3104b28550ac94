//! Reads text files as people save them. Every file that a person may write or edit goes through [`decode`].

use encoding_rs_io::DecodeReaderBytesBuilder;
use eolify::{IoExt, LF};
use flate2::read::MultiGzDecoder;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// Small enough that the buffers of all stages stay in a core's cache.
const BUFFER_BYTES: usize = 64 << 10;
const MAX_SETTINGS_BYTES: u64 = 64 << 20;

/// Unpacks gzip, turns UTF-16 into UTF-8, drops the byte order mark, and turns CR and CRLF into LF.
/// Invalid UTF-8 passes unchanged, so that the caller can say where it is. The call waits for the first two bytes.
pub fn decode<'a>(mut input: impl Read + 'a) -> io::Result<impl BufRead + 'a> {
    let mut start = Vec::new();
    input.by_ref().take(GZIP_MAGIC.len() as u64).read_to_end(&mut start)?;
    let is_gzip = start == GZIP_MAGIC;
    let input = Cursor::new(start).chain(input);
    let unpacked: Box<dyn Read + 'a> =
        if is_gzip { Box::new(MultiGzDecoder::new(input)) } else { Box::new(input) };
    let utf8 = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(unpacked);
    Ok(BufReader::with_capacity(BUFFER_BYTES, LF::wrap_reader_with_buffer_size(utf8, BUFFER_BYTES)))
}

/// Reads a whole file of settings or credentials.
pub fn read(path: &Path) -> io::Result<String> {
    let mut input = decode(File::open(path)?)?.take(MAX_SETTINGS_BYTES);
    let text = io::read_to_string(&mut input);
    match input.limit() {
        0 => Err(io::Error::other(format!("it must be smaller than {} MiB", MAX_SETTINGS_BYTES >> 20))),
        _ => text,
    }
}

/// Drops the white space around a line, and the byte order mark that `cat` leaves where it joins two files.
pub fn trim(line: &str) -> &str {
    line.trim_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}')
}
