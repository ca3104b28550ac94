//! The `#SBATCH` lines of a script.

use anyhow::{Result, ensure};
use std::ffi::OsString;

/// The options in the comments before the script's first command.
pub fn directives(script: &[u8]) -> Result<Vec<OsString>> {
    let text = String::from_utf8_lossy(script);
    ensure!(
        text.starts_with("#!"),
        "This does not look like a batch script. The first line must start with #!"
    );
    let has_dos_lines = text.split('\n').next().is_some_and(|first| first.ends_with('\r'));
    ensure!(!has_dos_lines, "Batch script contains DOS line breaks (\\r\\n); convert it with dos2unix");
    let head = text.lines().take_while(|line| line.trim().is_empty() || line.trim_start().starts_with('#'));
    // Slurm would obey these. A script that has `#SBATCH` lines too is taken to say the same in both.
    let has = |mark| head.clone().any(|line| line.starts_with(mark));
    ensure!(
        has("#SBATCH") || !has("#PBS") && !has("#BSUB"),
        "#PBS and #BSUB lines are not read; use #SBATCH"
    );
    let mut all = Vec::new();
    for line in head.filter_map(|line| line.strip_prefix("#SBATCH")) {
        all.extend(words(line)?.into_iter().map(OsString::from));
    }
    Ok(all)
}

/// Splits at white space, and heeds quotes, backslashes and comments. Nothing is expanded.
fn words(line: &str) -> Result<Vec<String>> {
    let (mut words, mut word, mut quote, mut letters) = (Vec::new(), None::<String>, None, line.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => word.get_or_insert_default().extend(letters.next()),
            _ if quote == Some(letter) => quote = None,
            _ if quote.is_some() => word.get_or_insert_default().push(letter),
            '\'' | '"' => (quote, word) = (Some(letter), word.or(Some(String::new()))),
            '#' => break,
            _ if letter.is_whitespace() => words.extend(word.take()),
            _ => word.get_or_insert_default().push(letter),
        }
    }
    ensure!(quote.is_none(), "a quote is not closed in: #SBATCH{line}");
    words.extend(word);
    Ok(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directives_end_at_the_first_command() {
        let script = "#!/bin/sh\n\n#SBATCH -J 'a #b' # note\n##SBATCH -c 9\n#SBATCH -o a\\ b -A \"\"\nls\n#SBATCH -c 2";
        assert_eq!(directives(script.as_bytes()).unwrap(), ["-J", "a #b", "-o", "a b", "-A", ""]);
        for bad in ["", "#!/bin/sh\n#PBS -t 1-4", "ls", "#!/bin/sh\r\nls\r\n", "#!/bin/sh\n#SBATCH -J 'a"] {
            assert!(directives(bad.as_bytes()).is_err(), "{bad:?}");
        }
    }
}
