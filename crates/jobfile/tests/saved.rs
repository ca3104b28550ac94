//! A job file that an editor, a spreadsheet or pandas has saved is the same job as a clean one.

use flate2::{Compression, write::GzEncoder};
use std::io::{Cursor, Write};
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::{BLOCK_LINES, check, plan};
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::{JobId, PartitionId};

const CLEAN: &str = r#"{"id":"é","sim":{"sleep_ms":1,"writes":[{"path":"/a","bytes":1000}],"sends":[{"to":"b","bytes":3}]}}
{"id":"b","messages":1,"priority":-2,"slots":2,"retries":1,"sim":{"reads":["/a"]}}
"#;

/// The job's digest, and the tasks that a submitter would send.
fn meaning(file: &[u8]) -> (Digest, String) {
    let blocks = plan::whole(JobId(1), &[PartitionId(1)], plan::parse(file, BLOCK_LINES)).unwrap();
    let chunks = blocks.into_iter().flat_map(|block| block.chunks);
    let tasks: Vec<_> = chunks.flat_map(|chunk| chunk.call.tasks).collect();
    (Expected::of(Cursor::new(file.to_vec())).unwrap().digest, format!("{tasks:?}"))
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn utf16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(bytes).collect()
}

fn complaint(file: impl Into<Vec<u8>>) -> String {
    check(Cursor::new(file.into())).unwrap_err().to_string()
}

#[test]
fn every_way_to_save_a_file_gives_the_same_job() {
    let (first, second) = CLEAN.split_at(CLEAN.find('\n').unwrap() + 1);
    let windows = format!("\u{feff}{}", CLEAN.replace('\n', "\r\n"));
    let pandas =
        CLEAN.replace(":1,", ":1.0,").replace("2,", "2.0,").replace("1000", "1e3").replace(":3", ":3.0");
    let nulls = CLEAN
        .replace(r#""é","#, r#""é","group":null,"after":null,"messages":null,"priority":null,"exec":null,"#)
        .replace(r#"{"reads""#, r#"{"sleep_ms":null,"writes":null,"sends":null,"deletes":null,"reads""#);
    for (name, file) in [
        ("a mark and CRLF", windows.clone().into()),
        ("CR", CLEAN.replace('\n', "\r").into()),
        ("blank lines", format!("\n{first} \t\n{second}\n\n").into()),
        ("blocks of blank lines", format!("{first}{}{second}", "\n".repeat(20_000)).into()),
        ("two files with marks, joined", format!("\u{feff}{first}\u{feff}{second}").into()),
        ("UTF-16LE", utf16(&windows, u16::to_le_bytes)),
        ("UTF-16BE in gzip", gzip(&utf16(&windows, u16::to_be_bytes))),
        ("two gzip files, joined", [gzip(first.as_bytes()), gzip(second.as_bytes())].concat()),
        ("floats", pandas.into()),
        ("nulls", nulls.into()),
    ] {
        assert_eq!(meaning(&file), meaning(CLEAN.as_bytes()), "{name}");
    }
}

#[test]
fn a_gzip_file_that_is_cut_short_is_no_job() {
    let packed = gzip(b"{\"id\":\"a\",\"sim\":{}}\n{\"id\":\"b\",\"sim\":{}}\n");
    for length in 2..packed.len() {
        assert!(complaint(&packed[..length]).starts_with("cannot read"), "{length} bytes");
    }
}

#[test]
fn an_error_names_the_line_the_field_and_the_cause() {
    for (file, words) in [
        ("\r\n\r\n{'id':'a','slots':1.5,'sim':{}}", "line 3, task \"a\": `slots`: invalid value"),
        (
            "{'id':'a','retries':'2','sim':{}}",
            "`retries`: invalid type: string \"2\", expected a whole number",
        ),
        ("{'id':'a','retries':NaN,'sim':{}}", "not JSON: `retries`"),
        (
            "{'id':'a','sim':{'writes':[{'path':'/a','bytes':1e17}]}}",
            "`sim.writes[0].bytes`: 1e17 is out of range",
        ),
        ("{'id':'a','after':[null],'sim':{}}", "`after[0]`: invalid type: null"),
        ("{'id':'a','exec':{'argv':['sleep',1]}}", "`exec.argv[1]`: invalid type: integer"),
        ("{'id':null,'sim':{}}", "`id`: invalid type: null"),
        ("[{'id':'a','sim':{}}]", "this is an array"),
        ("{\n  'id': 'a',\n  'sim': {}\n}", "spread over several lines"),
    ] {
        let complaint = complaint(file.replace('\'', "\""));
        assert!(complaint.contains(words), "{file}: {complaint}");
    }
    assert!(complaint(utf16("{\"id\":\"a\"}", u16::to_le_bytes)).contains("UTF-16"));
    assert!(complaint(&b"\xef\xbb\xbf{\"id\":\"caf\xe9\",\"sim\":{}}"[..]).contains("not UTF-8"));
}
