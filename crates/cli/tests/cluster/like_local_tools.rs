//! Surprises that the usual tools have too. Each test puts the two side by side.

use crate::harness::*;
use std::process::Command;

const LONE: [&str; 4] = ["--stores=1", "--workers=1", "--partitions=1", "--disk-reserve=16M"];

/// Runs a script in the cluster's folder, with the binary as `$T`, and returns the words that it prints.
#[track_caller]
fn words_of(cluster: &Cluster, script: &str) -> String {
    let mut shell = Command::new("bash");
    shell.args(["-ec", script]).current_dir(cluster.path(""));
    shell.env("T", env!("CARGO_BIN_EXE_tablestack")).env("TABLESTACK_CLUSTER", cluster.path("access.toml"));
    Vec::from_iter(Outcome::of(&mut shell, b"").ok().text().split_whitespace()).join(" ")
}

#[test]
fn a_pipe_hides_its_writers_death_from_run_and_put_as_from_xargs_and_cat() {
    let cluster = Cluster::start(&LONE);
    let prints = |reader| {
        let producer =
            r#"for n in 1 2 3 4; do echo "{\"id\":\"$n\",\"sim\":{}}"; [ $n != 2 ] || kill -9 $$; done"#;
        words_of(&cluster, &format!("cat > producer <<'END'\n{producer}\nEND\n{reader}"))
    };
    assert_eq!(prints("sh producer | xargs -n 1 echo > ran; echo $?; wc -l < ran"), "0 2");
    assert_eq!(prints("sh producer | $T run - --name piped >&2; echo $?"), "0");
    assert_eq!(cluster.done("piped"), Some(2));
    assert_eq!(prints("sh producer | cat > copy; echo $?; wc -l < copy"), "0 2");
    assert_eq!(prints("sh producer | $T fs put - /piped; echo $?; $T fs get /piped - | wc -l"), "0 2");
    // Only a reader that has started the producer can tell.
    assert_eq!(prints("$T run --from 'sh producer' >&2 || echo failed"), "failed");
    assert_eq!(prints("$T fs put --from 'sh producer' /named || $T fs stat /named || echo absent"), "absent");
}

#[test]
fn an_input_that_is_put_back_beside_a_newer_file_keeps_its_old_time_as_with_rsync() {
    let cluster = Cluster::start(&LONE);
    let after = |copy: &str| {
        let script = format!(
            "rm -rf old tree; mkdir old
            echo v1 > old/input; touch -d @1 old/input; echo v1 > old/notes; touch -d @2 old/notes
            cp -a old tree; echo v2 > tree/input; touch -d @3 tree/input; echo v2 > tree/result; touch -d @4 tree/result
            {copy} >&2
            cat tree/input tree/result; [ tree/input -ot tree/result ] && echo older"
        );
        words_of(&cluster, &script)
    };
    assert_eq!(after("rsync -a old/ tree"), "v1 v2 older");
    assert_eq!(after("$T fs put -r old /old >&2; $T fs get -r /old tree"), "v1 v2 older");
}

#[test]
fn a_file_whose_writer_rests_in_the_midst_of_a_change_is_saved_as_it_stands_as_by_cp() {
    let cluster = Cluster::start(&LONE);
    let script = "printf 1111 > file; exec 3<> file; printf 22 >&3
        cp file copy; $T fs put file /copy; printf 22 >&3
        cat copy; echo; $T fs get /copy -; echo; cat file";
    assert_eq!(words_of(&cluster, script), "2211 2211 2222");
}
