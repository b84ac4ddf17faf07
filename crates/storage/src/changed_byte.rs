//! Locates a single changed byte from a CRC-32 mismatch, so that an audit can name its height.
//!
//! The result is a diagnosis only. No data that failed its checksum is ever returned to a reader.

/// The reflected polynomial of CRC-32 (IEEE).
const POLYNOMIAL: u32 = 0xedb8_8320;

/// Undoes the change of one byte in `bytes`, and returns its offset. `syndrome` is the stored checksum
/// XOR the computed one. Returns `None` unless exactly one single-byte change explains it.
///
/// A CRC is linear, so the syndrome is the changed bits shifted through the register once for each
/// remaining byte. Shifting it back yields a value below 256 at the changed offset.
pub(crate) fn restore_changed_byte(bytes: &mut [u8], mut syndrome: u32) -> Option<usize> {
    let mut candidates = (0..bytes.len()).rev().filter_map(|offset| {
        for _ in 0..u8::BITS {
            syndrome = if syndrome >> 31 == 1 { ((syndrome ^ POLYNOMIAL) << 1) | 1 } else { syndrome << 1 };
        }
        Some((offset, u8::try_from(syndrome).ok()?))
    });
    let (Some((offset, mask)), None) = (candidates.next(), candidates.next()) else { return None };
    bytes[offset] ^= mask;
    Some(offset)
}

#[cfg(test)]
mod tests {
    use super::restore_changed_byte;

    #[test]
    fn every_change_of_one_byte_in_a_sector_is_restored() {
        let original: Vec<u8> = (0..508u32).map(|index| (index * 7) as u8).collect();
        let checksum = crc32fast::hash(&original);
        for offset in 0..original.len() {
            for mask in 1..=u8::MAX {
                let mut bytes = original.clone();
                bytes[offset] ^= mask;
                let syndrome = checksum ^ crc32fast::hash(&bytes);
                assert_eq!(restore_changed_byte(&mut bytes, syndrome), Some(offset), "mask {mask}");
                assert_eq!(bytes, original);
            }
        }
    }
}
