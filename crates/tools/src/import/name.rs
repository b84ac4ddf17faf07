//! Batch names. Names that differ only in their encoding, case or invisible characters name one batch.

use anyhow::{Result, ensure};
use stringprep::tables::commonly_mapped_to_nothing;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

const MAX_NAME_LENGTH: usize = 64;
/// What editors and locales put in place of a space or a hyphen.
const SUBSTITUTES: [(char, &str); 2] =
    [(' ', "\u{a0}\u{2009}\u{202f}\u{3000}"), ('-', "\u{2010}\u{2011}\u{2013}\u{2014}\u{2212}")];
/// The byte order mark, and what else a name picks up when it is copied.
const INVISIBLE_CHARACTERS: &str = "\u{feff}\u{ad}\u{200b}\u{200e}\u{200f}\u{2060}";

/// The lower case of the Turkish capital I with a dot.
const DOTTED_I: &str = "i\u{307}";
/// Bounds the spellings that `list_dotted_variants` returns.
const MAX_DOTTED_LETTERS: usize = 12;

/// The value of `--batch`.
#[derive(Clone, Debug)]
pub struct NameArgument {
    text: String,
    /// The spelling under which a new batch is recorded.
    pub normalized: String,
}

impl NameArgument {
    pub fn parse(text: &str) -> Result<Self> {
        let normalized = normalize_name(text);
        let length = normalized.chars().count().min(text.trim().chars().count());
        ensure!(
            (1..=MAX_NAME_LENGTH).contains(&length) && !normalized.contains(char::is_control),
            "expected 1 to {MAX_NAME_LENGTH} printable characters"
        );
        Ok(Self { text: text.to_owned(), normalized })
    }

    /// Lists the spellings under which the ledger may have this name, the closest first. Records from before 0.2.0
    /// hold the hash of a name that was only trimmed and lowercased, and a hash cannot be normalized.
    pub fn list_spellings(&self) -> Vec<String> {
        let typed = self.text.trim().to_lowercase();
        let visible = remove_invisible_characters(&typed);
        let forms = [
            self.normalized.clone(),
            self.normalized.nfd().collect(),
            visible.nfc().collect(),
            visible.nfd().collect(),
        ];
        let mut spellings = vec![typed, fold_name(&self.text)];
        spellings.extend(forms.iter().cloned());
        for form in &forms {
            spellings.extend(list_variants(form));
        }
        spellings.extend(list_dotted_variants(&self.normalized));
        spellings
    }
}

fn normalize_name(text: &str) -> String {
    fold_name(text).replace(DOTTED_I, "i").nfkc().collect()
}

/// Returns `name` with each subset of its letters i as `DOTTED_I`, which release 0.2.0 kept in its records.
fn list_dotted_variants(name: &str) -> Vec<String> {
    let mut variants = vec![name.to_owned()];
    for (index, _) in name.rmatch_indices('i').take(MAX_DOTTED_LETTERS) {
        let add_dot = |variant: &String| format!("{}{DOTTED_I}{}", &variant[..index], &variant[index + 1..]);
        variants.extend(Vec::from_iter(variants.iter().map(add_dot)));
    }
    variants
}

/// Applies NFKC and case folding, drops invisible characters, and unifies dashes and runs of white space.
fn fold_name(text: &str) -> String {
    let is_dash = |character: char| {
        character.general_category() == GeneralCategory::DashPunctuation || character == '\u{2212}'
    };
    let compatible: String = remove_invisible_characters(text).nfkc().collect();
    let folded = compatible.to_lowercase().to_uppercase().to_lowercase().replace(is_dash, "-");
    Vec::from_iter(folded.split_whitespace()).join(" ").nfkc().collect()
}

fn remove_invisible_characters(text: &str) -> String {
    let is_invisible = |character: char| {
        character.general_category() == GeneralCategory::Format || commonly_mapped_to_nothing(character)
    };
    text.replace(is_invisible, "")
}

/// Returns `form` with one or all of its spaces or hyphens replaced, each also with one invisible character.
fn list_variants(form: &str) -> Vec<String> {
    let mut variants = vec![form.to_owned()];
    for (plain, substitutes) in SUBSTITUTES.into_iter().filter(|(plain, _)| form.contains(*plain)) {
        for substitute in substitutes.chars().map(String::from).chain([String::from_iter([plain; 2])]) {
            variants.push(form.replace(plain, &substitute));
            let replace_one = |(index, _)| format!("{}{substitute}{}", &form[..index], &form[index + 1..]);
            variants.extend(form.match_indices(plain).map(replace_one));
        }
    }
    for variant in variants.clone() {
        for index in (0..=variant.len()).filter(|index| variant.is_char_boundary(*index)) {
            let (start, end) = variant.split_at(index);
            variants.extend(INVISIBLE_CHARACTERS.chars().map(|character| format!("{start}{character}{end}")));
        }
    }
    variants
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPELLINGS: [&str; 9] = [
        "Paie f\u{e9}vrier 2027-02",
        "paie fe\u{301}vrier 2027-02",
        "PAIE\u{a0}F\u{c9}VRIER\u{a0}2027-02",
        "paie f\u{e9}vrier\u{202f}2027-02",
        "\u{feff}Paie fe\u{301}vrier\u{a0}2027-02",
        "paie  f\u{e9}vrier 2027-02\r\n",
        "paie f\u{e9}v\u{ad}rier 2027-02",
        "paie f\u{e9}vrier 2027\u{2013}02",
        "paie f\u{e9}vrier 2027-02\u{200b}",
    ];

    #[test]
    fn every_spelling_has_one_normalized_form_and_finds_every_other_as_stored() {
        for text in SPELLINGS {
            let name = NameArgument::parse(text).unwrap();
            assert_eq!(name.normalized, "paie f\u{e9}vrier 2027-02", "{text:?}");
            let spellings = name.list_spellings();
            for stored in SPELLINGS {
                assert!(spellings.contains(&stored.trim().to_lowercase()), "{text:?} and {stored:?}");
            }
        }
    }

    #[test]
    fn turkish_spellings_are_equal_and_find_the_records_of_release_0_2_0() {
        let texts =
            ["nisan ikramiyesi maa\u{15f}\u{131}", "N\u{130}SAN \u{130}KRAM\u{130}YES\u{130} MAA\u{15e}I"];
        for text in texts {
            let name = NameArgument::parse(text).unwrap();
            assert_eq!(name.normalized, "nisan ikramiyesi maa\u{15f}i");
            assert!(texts.iter().all(|stored| name.list_spellings().contains(&fold_name(stored))));
        }
    }

    #[test]
    fn compatibility_forms_are_equal_and_other_names_are_not() {
        for (first, second) in
            [("\u{ff12}\u{ff10}27", "2027"), ("Stra\u{df}e", "STRASSE"), ("\u{fb01}n", "fin")]
        {
            assert_eq!(normalize_name(first), normalize_name(second));
        }
        for (first, second) in [("f\u{e9}v", "fev"), ("1 11", "11 1"), ("2027-1", "2027-01")] {
            assert!(!NameArgument::parse(first).unwrap().list_spellings().contains(&normalize_name(second)));
        }
        for text in ["", "\u{feff}", "\u{a0}\u{200b}", "a\u{7}b", &"a".repeat(65)] {
            assert!(NameArgument::parse(text).is_err(), "{text:?}");
        }
    }
}
