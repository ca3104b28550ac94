//! Links between pages, and into the code. One whose text is `name()` must lead to a file with that function.

use super::repository;
use crate::harness::files_under;
use std::fs;
use std::path::Path;

/// The name by which a link finds a heading.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase();
    words
        .chars()
        .filter(|&letter| letter.is_alphanumeric() || " -_".contains(letter))
        .collect::<String>()
        .replace(' ', "-")
}

fn is_sound(page: &Path, text: &str, target: &str) -> bool {
    let (file, place) = target.split_once('#').map_or((target, None), |(file, place)| (file, Some(place)));
    let file = if file.is_empty() { page.into() } else { page.with_file_name(file) };
    let content = fs::read_to_string(&file).unwrap_or_default();
    let has_heading = |place| content.lines().any(|line| line.starts_with('#') && anchor(line) == place);
    let has_function = |name| ["(", "<"].iter().any(|next| content.contains(&format!("fn {name}{next}")));
    file.exists()
        && place.is_none_or(has_heading)
        && text.trim_matches('`').strip_suffix("()").is_none_or(has_function)
}

#[test]
fn every_link_leads_somewhere() {
    let root = repository();
    let below =
        ["docs", "journal", "examples"].into_iter().flat_map(|folder| files_under(&root.join(folder)));
    let files = below.chain(["README.md", "CONTRIBUTING.md", "bench/README.md"].map(|name| root.join(name)));
    let mut broken = Vec::new();
    for page in files.filter(|file| file.extension().is_some_and(|extension| extension == "md")) {
        let content = fs::read_to_string(&page).unwrap();
        for (position, _) in content.match_indices("](") {
            let text = content[..position].rsplit('[').next().unwrap();
            let target = content[position + 2..].split(')').next().unwrap();
            if !target.contains("://") && !is_sound(&page, text, target) {
                broken.push(format!("{}: [{text}]({target})", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}
