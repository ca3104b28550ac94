//! Names, errors and logs are written by others, who must not get to steer the terminal or the shell of their reader.

use std::fmt::Display;

/// Spells out control characters as JSON does, so a line of JSON keeps its meaning.
pub fn one_line(text: impl Display) -> String {
    spell_out(&text.to_string(), &[])
}

/// Likewise, but for newlines and tabs.
pub fn lines(text: impl Display) -> String {
    spell_out(&text.to_string(), &['\n', '\t'])
}

fn spell_out(text: &str, kept: &[char]) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        match letter.is_control() && !kept.contains(&letter) {
            true => shown += &format!("\\u{:04x}", letter as u32),
            false => shown.push(letter),
        }
    }
    shown
}

/// One word of a command that its reader may paste into a shell.
fn shell_word(name: &str) -> String {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-./:+,@".contains(letter);
    if !name.is_empty() && name.chars().all(is_plain) {
        return name.into();
    }
    // Shells differ over a backslash between quotes, and a terminal obeys a control character that is pasted.
    let piece = |letter: char| match letter {
        '\'' | '\\' => format!("'\\{letter}'"),
        _ if letter.is_control() => {
            let bytes: String = letter.to_string().bytes().map(|byte| format!("\\x{byte:02x}")).collect();
            format!("'$'{bytes}''")
        }
        _ => letter.into(),
    };
    format!("'{}'", name.chars().map(piece).collect::<String>())
}

/// Such words for a command's last arguments, none of which is taken for a flag.
pub fn arguments(names: &[&str]) -> String {
    let end_of_flags = names.iter().any(|name| name.starts_with('-')).then(|| "--".into());
    end_of_flags.into_iter().chain(names.iter().map(|name| shell_word(name))).collect::<Vec<_>>().join(" ")
}
