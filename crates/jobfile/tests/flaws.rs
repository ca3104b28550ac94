//! Every kind of invalid job is found, and blamed on the right line and task.

use std::io::{self, BufReader, Cursor, Read};
use tablestack_jobfile::{Error, Flaw, Problem, check};

fn flaw_of(file: impl Into<Vec<u8>>) -> Flaw {
    match check(Cursor::new(file.into())) {
        Err(Error::Invalid(flaw)) => flaw,
        other => panic!("expected a flaw, got {other:?}"),
    }
}

fn lines(lines: &[&str]) -> String {
    lines.join("\n").replace('\'', "\"")
}

#[test]
fn bad_lines_are_explained() {
    let long_id = format!("'after':['{}'],'sim':{{}}", "x".repeat(201));
    for (fields, complaint) in [
        ("'sim':{},", "not JSON"),
        ("'sim':{}} {", "not JSON"),
        ("'sim':{},'colour':1", "unknown field `colour`"),
        ("'sim':{'sleep':1}", "unknown field `sleep`"),
        ("'collect':{'reads':[]}", "unknown field `reads`"),
        ("'sim':{},'sim':{}", "duplicate field"),
        ("'sim':[]", "expected an object"),
        ("'sim':{'writes':[['/a',1]]}", "expected an object"),
        ("'sim':{'writes':[{'path':'/a'}]}", "missing field `bytes`"),
        ("'slots':1", "exactly one"),
        ("'sim':{},'collect':{}", "exactly one"),
        ("'exec':{}", "missing field `argv`"),
        ("'exec':{'argv':[]}", "must begin with a program"),
        ("'exec':{'argv':['a'],'cwd':'/'}", "unknown field `cwd`"),
        ("'exec':{'argv':['a\\u0000']}", "NUL"),
        ("'exec':{'argv':['a'],'env':{'A=':''}}", "variable's name"),
        ("'exec':{'argv':['a'],'leftovers':'keep'}", "`leftovers`"),
        ("'exec':{'argv':['a'],'timeout_s':0}", "`timeout_s`"),
        ("'exec':{'argv':['a'],'timeout_s':1e99}", "`timeout_s`"),
        ("'exec':{'argv':['a'],'inputs':{'../a':'/a'}}", "relative path"),
        ("'exec':{'argv':['a'],'outputs':{'/a':'/a'}}", "relative path"),
        ("'exec':{'argv':['a'],'inputs':{'a':'a'}}", "start with /"),
        ("'exec':{'argv':['a'],'inputs':{'a':'/a','a':'/b'}}", "duplicate name"),
        ("'exec':{'argv':['a'],'inputs':{'a':'/a','a/b':'/b'}}", "as a folder"),
        ("'exec':{'argv':['a'],'outputs':{'a':'/a','b':'/a'}}", "twice"),
        ("'slots':0,'sim':{}", "`slots`"),
        ("'priority':101,'sim':{}", "`priority`"),
        ("'retries':-1,'sim':{}", "-1"),
        ("'sim':{'sleep_ms':1.5}", "1.5"),
        ("'sim':{'sends':[{'to':'a','bytes':65537}]}", "65536"),
        ("'sim':{'reads':['a']}", "start with /"),
        ("'sim':{'deletes':['/a/../b']}", "or .."),
        ("'after':[''],'sim':{}", "1 to 200"),
        (r"'after':['a\u0000'],'sim':{}", "NUL"),
        (&long_id, "1 to 200"),
    ] {
        let flaw = flaw_of(lines(&["{'id':'a','sim':{}}", &format!("{{'id':'b',{fields}}}")])).to_string();
        assert!(flaw.starts_with("line 2, task \"b\": ") && flaw.contains(complaint), "{fields}: {flaw}");
    }
    for line in [&b"[\"a\"]"[..], b"{\"sim\":{}}", b"{\"id\":\"\xff\",\"sim\":{}}"] {
        assert!(matches!(flaw_of(line), Flaw { line: 1, task: None, problem: Problem::BadLine(_) }));
    }
}

#[test]
fn bad_graphs_are_explained() {
    let sends = |id: &str, to: &str| format!("{{'id':'{id}','sim':{{'sends':[{{'to':'{to}','bytes':1}}]}}}}");
    let cases: [(&[&str], &str); 8] = [
        (&["{'id':'a','sim':{}}", r"{'id':'\u0061','sim':{}}"], "line 2, task 'a': duplicate id: line 1"),
        (&["{'id':'a','after':['b'],'sim':{}}"], "line 1, task 'a': unknown id 'b'"),
        (&[&sends("a", "b")], "line 1, task 'a': unknown id 'b'"),
        (&["{'id':'b','sim':{}}", &sends("a", "b")], "line 2, task 'a': it sends task 'b' (line 1) more"),
        (
            &[&sends("a", "b"), "{'id':'b','sim':{}}"],
            "line 2, task 'b': its `messages` count is 0, but it is sent 1",
        ),
        (
            &["{'id':'b','messages':2,'collect':{}}", &sends("a", "b")],
            "line 1, task 'b': its `messages` count is 2",
        ),
        (&["{'id':'a','after':['a'],'sim':{}}"], "before: 'a' -> 'a'"),
        (
            &[
                "{'id':'bystander','after':['c'],'sim':{}}",
                "{'id':'a','after':['c'],'sim':{'sends':[{'to':'b','bytes':0}]}}",
                "{'id':'b','messages':1,'collect':{}}",
                "{'id':'c','after':['b'],'sim':{}}",
            ],
            "line 4, task 'c': a cycle, in which each task waits for the one before: 'c' -> 'a' -> 'b' -> 'c'",
        ),
    ];
    for (file, complaint) in cases {
        let flaw = flaw_of(lines(file)).to_string();
        assert!(flaw.contains(&lines(&[complaint])), "{flaw}");
    }
}

#[test]
fn odd_but_valid_files_pass() {
    let count = |file: String| check(Cursor::new(file)).unwrap();
    assert_eq!(count(String::new()), 0);
    assert_eq!(
        count(lines(&["{'id':'é','sim':{}}\r", r" {'after':['\u00e9','é'],'collect':{},'id':'b'}", ""])),
        2
    );
}

#[test]
fn a_cycle_is_found_before_the_file_ends() {
    struct NeverEnds;
    impl Read for NeverEnds {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("read too far"))
        }
    }
    let mut file = lines(&["{'id':'a','after':['b'],'sim':{}}", "{'id':'b','after':['a'],'sim':{}}", ""]);
    file.extend((0..5000).map(|task| format!("{{\"id\":\"{task}\",\"sim\":{{}}}}\n")));
    let found = check(BufReader::new(Cursor::new(file).chain(NeverEnds)));
    assert!(matches!(found, Err(Error::Invalid(Flaw { problem: Problem::Cycle(_), .. }))), "{found:?}");
}

#[test]
fn a_deep_cycle_needs_no_deep_stack() {
    const TASKS: u32 = 200_000;
    let line =
        |task: u32| format!("{{\"id\":\"{task}\",\"after\":[\"{}\"],\"sim\":{{}}}}\n", (task + 1) % TASKS);
    let flaw = flaw_of((0..TASKS).map(line).collect::<String>());
    assert!(matches!(&flaw.problem, Problem::Cycle(ring) if ring.len() == TASKS as usize));
    assert!(flaw.line == TASKS && flaw.to_string().len() < 400);
}

#[test]
fn a_line_without_end_is_refused_before_it_fills_memory() {
    let endless = Cursor::new(r#"{"id":"big","group":""#).chain(io::repeat(b'x'));
    let error = check(BufReader::new(endless)).unwrap_err().to_string();
    assert!(error.contains("line 1, task \"big\": a line may have at most"), "{error}");
}

#[test]
fn no_error_quotes_a_value_of_env() {
    for env in [r#""TOKEN=123456""#, r#"{"TOKEN":123456}"#, r#"{"TOKEN=123456":""}"#, r#"["TOKEN=123456"]"#] {
        let error =
            tablestack_jobfile::parse_exec(&format!(r#"{{"argv":["true"],"env":{env}}}"#)).unwrap_err();
        assert!(error.contains("`env`") && !error.contains("123456"), "{error}");
    }
}
