//! Framing: a little-endian `u32` payload length, one kind byte, then the payload.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::ReadError;

pub(crate) const HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// Opaque to this crate.
    Application = 0,
    /// A message of the dissemination protocol.
    Dissemination = 1,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub kind: FrameKind,
    pub payload: Bytes,
}

impl Frame {
    pub fn from_payload(payload: Bytes) -> Self {
        Self { kind: FrameKind::Application, payload }
    }

    pub fn get_wire_bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    fn encode_header(&self) -> io::Result<[u8; HEADER_BYTES]> {
        let length = u32::try_from(self.payload.len()).map_err(io::Error::other)?;
        let mut header = [self.kind as u8; HEADER_BYTES];
        header[..4].copy_from_slice(&length.to_le_bytes());
        Ok(header)
    }
}

/// Writes `frames` as one vectored write, so that small frames share a TLS record and a system call.
pub(crate) async fn write_frames(writer: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<()> {
    let headers = frames.iter().map(Frame::encode_header).collect::<io::Result<Vec<_>>>()?;
    let mut slices: Vec<IoSlice> = std::iter::zip(&headers, frames)
        .flat_map(|(header, frame)| [IoSlice::new(header), IoSlice::new(&frame.payload)])
        .collect();
    let mut remaining = slices.as_mut_slice();
    while !remaining.is_empty() {
        match writer.write_vectored(remaining).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written_bytes => IoSlice::advance_slices(&mut remaining, written_bytes),
        }
    }
    writer.flush().await
}

/// Reads each payload straight into its own allocation, so a retained frame pins no shared buffer.
/// It never reads past the end of a frame.
pub(crate) struct FrameDecoder {
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    payload: Vec<u8>,
}

impl FrameDecoder {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, header: [0; HEADER_BYTES], header_length: 0, payload: Vec::new() }
    }

    pub fn set_limit(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Cancel safe: a partial frame stays in `self`.
    pub async fn read_frame(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> Result<Frame, ReadError> {
        self.read_frame_in_parts(reader, || {}).await
    }

    /// Like `read_frame`. It calls `handle_part` after each read that leaves the payload incomplete.
    pub async fn read_frame_in_parts(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
        handle_part: impl Fn(),
    ) -> Result<Frame, ReadError> {
        // Buffered frames need no socket call, so without this a busy sender would never yield the thread.
        tokio::task::coop::consume_budget().await;
        let (kind, length) = self.read_header(reader).await?;
        self.payload.reserve_exact(length - self.payload.len());
        while self.payload.len() < length {
            let missing_bytes = length - self.payload.len();
            if reader.read_buf(&mut (&mut self.payload).limit(missing_bytes)).await? == 0 {
                return Err(ReadError::Closed);
            }
            if self.payload.len() < length {
                handle_part();
            }
        }
        self.header_length = 0;
        Ok(Frame { kind, payload: std::mem::take(&mut self.payload).into() })
    }

    /// Returns the kind and the payload length of the next frame. Cancel safe.
    pub async fn read_header(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> Result<(FrameKind, usize), ReadError> {
        while self.header_length < HEADER_BYTES {
            match reader.read(&mut self.header[self.header_length..]).await? {
                0 => return Err(ReadError::Closed),
                read_bytes => self.header_length += read_bytes,
            }
        }
        self.parse_header()
    }

    fn parse_header(&self) -> Result<(FrameKind, usize), ReadError> {
        let [length @ .., kind] = self.header;
        let length = u32::from_le_bytes(length) as usize;
        if length > self.max_frame_bytes {
            return Err(ReadError::FrameTooLarge { length, limit: self.max_frame_bytes });
        }
        match kind {
            0 => Ok((FrameKind::Application, length)),
            1 => Ok((FrameKind::Dissemination, length)),
            _ => Err(ReadError::InvalidKind(kind)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_survive_short_writes_and_cancelled_reads() {
        let frames: Vec<Frame> =
            [0, 1, 7, 1000, 0].map(|length| Frame::from_payload(vec![length as u8; length].into())).into();
        let (mut writer, mut reader) = tokio::io::duplex(3);
        let read_all = async {
            let mut decoder = FrameDecoder::new(1000);
            let mut received = Vec::new();
            while received.len() < frames.len() {
                tokio::select! {
                    biased;
                    frame = decoder.read_frame(&mut reader) => received.push(frame.unwrap()),
                    () = tokio::task::yield_now() => {}
                }
            }
            received
        };
        let (written, received) = tokio::join!(write_frames(&mut writer, &frames), read_all);
        written.unwrap();
        assert_eq!(received, frames);
    }

    #[tokio::test]
    async fn invalid_headers_and_truncated_frames_are_errors() {
        let read = async |mut input: &[u8]| FrameDecoder::new(10).read_frame(&mut input).await;
        assert!(matches!(read(&[11, 0, 0, 0, 0]).await, Err(ReadError::FrameTooLarge { length: 11, .. })));
        assert!(matches!(read(&[0, 0, 0, 0, 9]).await, Err(ReadError::InvalidKind(9))));
        assert!(matches!(read(&[2, 0, 0, 0, 0, 1]).await, Err(ReadError::Closed)));
    }
}
