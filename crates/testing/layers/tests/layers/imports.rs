//! What each module of a crate imports from the others, as its top-level `use` declarations say.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use syn::{Attribute, Item, ItemMod, UseTree};

/// A module is named by its path from the root of its crate.
pub type Module = Vec<String>;

struct Import {
    path: Vec<String>,
    name: String,
}

#[derive(Default)]
pub struct Imports {
    by_module: BTreeMap<Module, Vec<Import>>,
    /// Where each exported macro is defined, although it is imported from the root.
    macros: BTreeMap<String, Module>,
}

impl Imports {
    /// Leaves out the modules that only tests compile.
    pub fn of_crate(folder: &Path) -> Imports {
        let (mut imports, source) = (Imports::default(), folder.join("src"));
        imports.add(Module::new(), &parse(&source.join("lib.rs")), &source);
        imports
    }

    /// For each import from within the crate: the module that has it, and the module that defines what it names.
    pub fn arrows(&self) -> impl Iterator<Item = (&Module, Module)> {
        self.by_module.iter().flat_map(move |(module, imports)| {
            imports.iter().filter_map(move |import| Some((module, self.definer(module, &import.path)?)))
        })
    }

    fn add(&mut self, module: Module, items: &[Item], folder: &Path) {
        let mut imports = Vec::new();
        for item in items {
            match item {
                Item::Use(item) if !is_for_tests(&item.attrs) => imports.extend(leaves(&item.tree, &[])),
                Item::Mod(item) if !is_for_tests(&item.attrs) => self.add_child(&module, item, folder),
                Item::Macro(item) if item.attrs.iter().any(|it| it.path().is_ident("macro_export")) => {
                    self.macros.extend(item.ident.iter().map(|name| (name.to_string(), module.clone())));
                }
                _ => {}
            }
        }
        self.by_module.insert(module, imports);
    }

    fn add_child(&mut self, parent: &Module, item: &ItemMod, folder: &Path) {
        let name = item.ident.to_string();
        let (child, folder) = (joined(parent, &name), folder.join(&name));
        match &item.content {
            Some((_, items)) => self.add(child, items, &folder),
            None if folder.join("mod.rs").exists() => {
                self.add(child, &parse(&folder.join("mod.rs")), &folder)
            }
            None => self.add(child, &parse(&folder.with_extension("rs")), &folder),
        }
    }

    /// Follows a path from a module, through re-exports. There is no answer if it leads to another crate.
    fn definer(&self, from: &Module, path: &[String]) -> Option<Module> {
        let mut module = from.clone();
        for (position, name) in path.iter().enumerate() {
            match name.as_str() {
                "crate" => module.clear(),
                "super" => module.truncate(module.len() - 1),
                "self" => {}
                _ if self.by_module.contains_key(&joined(&module, name)) => module.push(name.clone()),
                _ if position == 0 => return None,
                _ => return self.definer_of_name(module, name),
            }
        }
        Some(module)
    }

    fn definer_of_name(&self, module: Module, name: &str) -> Option<Module> {
        match self.by_module[&module].iter().find(|import| import.name == name) {
            Some(import) if import.path != joined(&["crate".into()], name) => {
                self.definer(&module, &import.path)
            }
            _ => Some(self.macros.get(name).cloned().unwrap_or(module)),
        }
    }
}

fn parse(file: &Path) -> Vec<Item> {
    let text = fs::read_to_string(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    syn::parse_file(&text).unwrap().items
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

fn leaves(tree: &UseTree, prefix: &[String]) -> Vec<Import> {
    let leaf = |last: String, name: String| vec![Import { path: joined(prefix, &last), name }];
    match tree {
        UseTree::Path(it) => leaves(&it.tree, &joined(prefix, &it.ident.to_string())),
        UseTree::Group(it) => it.items.iter().flat_map(|tree| leaves(tree, prefix)).collect(),
        UseTree::Name(it) => leaf(it.ident.to_string(), it.ident.to_string()),
        UseTree::Rename(it) => leaf(it.ident.to_string(), it.rename.to_string()),
        UseTree::Glob(_) => leaf("self".into(), "*".into()),
    }
}

fn joined(path: &[String], name: &str) -> Vec<String> {
    [path, &[name.into()]].concat()
}
