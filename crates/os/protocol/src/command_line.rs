//! A program's arguments as one line of text, for people to read.

use crate::codec::{self, Encoded};
use crate::limits::COMMAND_LINE_BYTES;
use crate::tasks::{Kind, Work};
use tablestack_wire::format::Format;

const CUT_OFF: &str = "…";

/// The arguments as a shell would take them, or `None` if the work is no program.
///
/// They are the first thing in a program of any format, and nothing after them is decoded. So the first section of a long task
/// will do.
pub fn command_line(work: &Encoded<Work>) -> Option<String> {
    let (_, work) = codec::decode_first::<Format>(work.bytes()).ok()?;
    let (Kind::Exec, program) = codec::decode_first(work).ok()? else { return None };
    let (count, mut rest): (usize, _) = codec::decode_first(program).ok()?;
    let mut line = String::new();
    for position in 0..count {
        if position > 0 {
            line.push(' ');
        }
        let Ok((argument, after)) = codec::decode_first(rest) else { return Some(cut_off(line)) };
        push_quoted(argument, &mut line);
        if line.len() > COMMAND_LINE_BYTES {
            return Some(cut_off(line));
        }
        rest = after;
    }
    Some(line)
}

fn push_quoted(argument: &str, line: &mut String) {
    let is_plain = |letter: char| letter.is_alphanumeric() || "%+,-./:=@_".contains(letter);
    if !argument.is_empty() && argument.chars().all(is_plain) {
        line.push_str(argument);
    } else {
        line.extend(["'", &argument.replace('\'', r"'\''"), "'"]);
    }
}

fn cut_off(line: String) -> String {
    [&line[..line.floor_char_boundary(COMMAND_LINE_BYTES - CUT_OFF.len())], CUT_OFF].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::programs::{Command, Program};

    fn program(argv: &[&str]) -> Encoded<Work> {
        let argv = argv.iter().map(|&argument| argument.into()).collect();
        let command = Command { argv, env: vec![("NAME".into(), "value".into())], ..Command::default() };
        Encoded::new(&Work::Exec(Box::new(Program { command, ..Program::default() })))
    }

    #[test]
    fn arguments_are_quoted_as_for_a_shell() {
        let line = command_line(&program(&["sh", "-c", "echo 'a b'", ""]));
        assert_eq!(line.unwrap(), r"sh -c 'echo '\''a b'\''' ''");
        assert_eq!(
            command_line(&Encoded::new(&Work::Python { call: "call".into(), temporary: Vec::new() })),
            None
        );
    }

    #[test]
    fn a_long_line_and_a_first_section_are_cut_off() {
        let long = program(&["echo", &"é".repeat(COMMAND_LINE_BYTES)]);
        let line = command_line(&long).unwrap();
        assert!(line.len() <= COMMAND_LINE_BYTES && line.starts_with("echo éé") && line.ends_with("é…"));
        assert_eq!(command_line(&Encoded::from_bytes(long.bytes().slice(..100))).unwrap(), "echo …");
    }
}
