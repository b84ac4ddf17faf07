//! The format that segments, snapshots and the manifest share: sections, a footer that locates
//! them, and a fixed trailer. A checksum covers every byte.

use std::path::Path;

use attestlog_types::Hash;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::changed_byte::restore_changed_byte;
use crate::error::{Result, StorageError};
use crate::file_system::{AlignedBuffer, Directory, NamedFile, OpenMode, PAGE_BYTES, SequentialWriter};

/// The first version of every file.
pub(crate) const STORAGE_VERSION: u32 = 1;
/// The highest version of a manifest, and so of a directory.
const MAX_VERSION: u32 = attestlog_types::FORMAT_2 as u32;
const TRAILER_BYTES: usize = 52;
const CHECKSUM_BYTES: usize = 4;

/// The content of a footer. `MAGIC` tells the kinds of file apart.
pub(crate) trait Footer: BorshSerialize + BorshDeserialize {
    const MAGIC: [u8; 8];
    const MAX_VERSION: u32 = MAX_VERSION;

    fn decode_version(bytes: &[u8], _version: u32) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }

    fn get_version(&self) -> u32 {
        STORAGE_VERSION
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Section {
    pub offset: u64,
    pub length: u32,
    checksum: u32,
}

impl Section {
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        Self { offset, length: bytes.len() as u32, checksum: crc32fast::hash(bytes) }
    }

    /// Returns the original content, if `bytes` differs from it in one byte.
    pub fn restore_content(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let mut restored = bytes.to_vec();
        restore_changed_byte(&mut restored, self.checksum ^ crc32fast::hash(bytes)).map(|_| restored)
    }
}

/// Followed by the checksum of the footer and the trailer.
#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    footer_length: u32,
    magic: [u8; 8],
    version: u32,
    cluster_id: Hash,
}

pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a vector cannot fail")
}

/// Refuses a file that another version of the program or another cluster wrote.
pub(crate) fn check_origin(path: &Path, version: u32, cluster_id: Hash, expected_id: Hash) -> Result<()> {
    check_version(path, version, MAX_VERSION)?;
    check_cluster(path, cluster_id, expected_id)
}

fn check_version(path: &Path, version: u32, max_version: u32) -> Result<()> {
    if !(STORAGE_VERSION..=max_version).contains(&version) {
        return Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            actual: version,
            expected: max_version,
        });
    }
    Ok(())
}

fn check_cluster(path: &Path, cluster_id: Hash, expected_id: Hash) -> Result<()> {
    if cluster_id != expected_id {
        return Err(StorageError::WrongCluster {
            path: path.to_owned(),
            actual: cluster_id,
            expected: expected_id,
        });
    }
    Ok(())
}

pub(crate) struct ContainerWriter {
    file: SequentialWriter,
    cluster_id: Hash,
}

impl ContainerWriter {
    pub fn create(directory: &Directory, temporary_stem: &str, cluster_id: Hash) -> Result<Self> {
        Ok(Self { file: SequentialWriter::create(directory, temporary_stem)?, cluster_id })
    }

    pub fn append_section(&mut self, bytes: &[u8]) -> Result<Section> {
        let offset = self.file.get_length();
        self.file.append(bytes)?;
        Ok(Section::new(offset, bytes))
    }

    /// Appends `footer` and makes the file durable under `name`.
    pub fn commit<F: Footer>(mut self, name: &str, footer: &F) -> Result<()> {
        let mut bytes = encode_value(footer);
        bytes.extend(encode_value(&Trailer {
            footer_length: bytes.len() as u32,
            magic: F::MAGIC,
            version: footer.get_version(),
            cluster_id: self.cluster_id,
        }));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        self.file.append(&bytes)?;
        self.file.commit(name)
    }

    /// Like [`Self::commit`] with the footer and the version of `original`, all of whose sections were appended.
    pub fn commit_copy(mut self, name: &str, original: &ContainerReader) -> Result<()> {
        let offset = self.file.get_length();
        let bytes = original.read_exact(offset, original.length.saturating_sub(offset) as usize)?;
        if bytes
            .split_last_chunk()
            .is_none_or(|(bytes, checksum)| crc32fast::hash(bytes).to_le_bytes() != *checksum)
        {
            return Err(original.create_damage_error("the footer does not follow the sections"));
        }
        self.file.append(&bytes)?;
        self.file.commit(name)
    }
}

pub(crate) struct ContainerReader {
    file: NamedFile,
    mode: OpenMode,
    length: u64,
    pub version: u32,
}

impl ContainerReader {
    pub fn open<F: Footer>(
        directory: &Directory,
        name: &str,
        mode: OpenMode,
        cluster_id: Hash,
    ) -> Result<(Self, F)> {
        let reader = Self::open_sections(directory, name, mode)?;
        let trailer_offset = (reader.length.checked_sub(TRAILER_BYTES as u64))
            .ok_or_else(|| reader.create_damage_error("the file is shorter than its trailer"))?;
        let trailer_bytes = reader.read_exact(trailer_offset, TRAILER_BYTES)?;
        let (fields, checksum) = trailer_bytes.split_at(TRAILER_BYTES - CHECKSUM_BYTES);
        let trailer: Trailer = reader.decode_value(fields)?;
        let footer_offset = (trailer_offset.checked_sub(trailer.footer_length.into()))
            .filter(|_| trailer.magic == F::MAGIC)
            .ok_or_else(|| reader.create_damage_error("the trailer is invalid"))?;
        let footer_length = trailer.footer_length as usize;
        let bytes = reader.read_exact(footer_offset, footer_length + fields.len())?;
        if crc32fast::hash(&bytes).to_le_bytes() != checksum {
            return Err(reader.create_damage_error("the footer does not match its checksum"));
        }
        check_version(&reader.file.path, trailer.version, F::MAX_VERSION)?;
        check_cluster(&reader.file.path, trailer.cluster_id, cluster_id)?;
        let footer = F::decode_version(&bytes[..footer_length], trailer.version)
            .map_err(|error| reader.create_damage_error(error))?;
        Ok((Self { version: trailer.version, ..reader }, footer))
    }

    /// Opens a file whose sections the footer of another file locates.
    pub fn open_sections(directory: &Directory, name: &str, mode: OpenMode) -> Result<Self> {
        let file = directory.open_file(name, mode)?;
        Ok(Self { length: file.get_length()?, file, mode, version: 0 })
    }

    pub fn read_section(&self, section: Section) -> Result<Vec<u8>> {
        let bytes = self.read_unverified_section(section)?;
        self.check_section(section, &bytes).map(|()| bytes)
    }

    /// Reads adjacent `sections` at once.
    pub fn read_sections(&self, sections: &[Section]) -> Result<Vec<bytes::Bytes>> {
        let Some(first) = sections.first() else { return Ok(Vec::new()) };
        let length = sections.iter().map(|section| section.length as usize).sum();
        let mut remaining = bytes::Bytes::from(self.read_exact(first.offset, length)?);
        let take_section = |section: &Section| {
            let bytes = remaining.split_to(section.length as usize);
            self.check_section(*section, &bytes).map(|()| bytes)
        };
        sections.iter().map(take_section).collect()
    }

    fn check_section(&self, Section { offset, length, checksum }: Section, bytes: &[u8]) -> Result<()> {
        if crc32fast::hash(bytes) != checksum {
            let reason = format!("the {length} bytes at offset {offset} do not match their checksum");
            return Err(self.create_damage_error(reason));
        }
        Ok(())
    }

    /// Returns the bytes without verifying their checksum. Only for diagnosing damage.
    pub fn read_unverified_section(&self, section: Section) -> Result<Vec<u8>> {
        self.read_exact(section.offset, section.length as usize)
    }

    fn read_exact(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        // A forged footer must not decide how much is allocated.
        let bytes = if offset.saturating_add(length as u64) > self.length {
            Vec::new()
        } else if self.mode == OpenMode::Read {
            self.file.read_vec(offset, length)?
        } else {
            let start = offset as usize % PAGE_BYTES;
            let mut buffer = AlignedBuffer::default();
            let pages = buffer.get_slice((start + length).next_multiple_of(PAGE_BYTES));
            let read_length = self.file.read_at(pages, offset - start as u64)?;
            pages.get(start..read_length.min(start + length)).unwrap_or_default().to_vec()
        };
        if bytes.len() < length {
            return Err(self.create_damage_error(format!("the file ends within the data at offset {offset}")));
        }
        Ok(bytes)
    }

    fn decode_value<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T> {
        borsh::from_slice(bytes).map_err(|error| self.create_damage_error(error))
    }

    pub fn create_damage_error(&self, reason: impl ToString) -> StorageError {
        StorageError::new_damaged_file(&self.file.path, reason)
    }
}
