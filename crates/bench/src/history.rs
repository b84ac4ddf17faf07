//! The `--history` file.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Write};

use crate::recorder::{FinishedTransfer, Status};

/// Rows are written in order of `row`, except one that finishes after this many later ones.
const MAX_BUFFERED_ROWS: usize = 1 << 21;

pub(crate) struct HistoryWriter<W: Write> {
    output: BufWriter<W>,
    first_buffered_row: u64,
    buffered_rows: VecDeque<Option<FinishedTransfer>>,
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(output: W) -> io::Result<Self> {
        let mut output = BufWriter::with_capacity(1 << 20, output);
        output.write_all(b"row,id,sent_us,finished_us,status,reason,position,height\n")?;
        Ok(Self { output, first_buffered_row: 0, buffered_rows: VecDeque::new() })
    }

    pub fn add_transfer(&mut self, transfer: FinishedTransfer) -> io::Result<()> {
        let Some(index) = transfer.ticket.row.checked_sub(self.first_buffered_row) else {
            return self.write_row(&transfer);
        };
        if index as usize >= self.buffered_rows.len() {
            self.buffered_rows.resize(index as usize + 1, None);
        }
        self.buffered_rows[index as usize] = Some(transfer);
        while self.buffered_rows.len() > MAX_BUFFERED_ROWS
            || matches!(self.buffered_rows.front(), Some(Some(_)))
        {
            self.write_first_row()?;
        }
        Ok(())
    }

    pub fn finish_file(mut self) -> io::Result<()> {
        while !self.buffered_rows.is_empty() {
            self.write_first_row()?;
        }
        self.output.flush()
    }

    fn write_first_row(&mut self) -> io::Result<()> {
        self.first_buffered_row += 1;
        self.buffered_rows.pop_front().flatten().map_or(Ok(()), |transfer| self.write_row(&transfer))
    }

    /// No value needs CSV quoting.
    fn write_row(
        &mut self,
        FinishedTransfer { ticket, finished_us, result, .. }: &FinishedTransfer,
    ) -> io::Result<()> {
        let (status, reason) =
            (result.status.get_name(), result.reason.map_or("", |reason| reason.get_name()));
        write!(self.output, "{},{},{},", ticket.row, ticket.id, ticket.scheduled_us)?;
        match result.status {
            Status::Pending => writeln!(self.output, ",{status},,,"),
            Status::Expired | Status::Unknown => writeln!(self.output, "{finished_us},{status},,,"),
            _ => {
                writeln!(self.output, "{finished_us},{status},{reason},{},{}", result.position, result.height)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::{ResultCode, TransferId};

    use super::*;
    use crate::recorder::TransferResult;
    use crate::workload::Ticket;

    #[test]
    fn rows_are_written_in_order_with_empty_fields_for_unknown_values() {
        let id = TransferId::new(1, 2);
        let rejection = TransferResult {
            status: Status::Rejected,
            reason: Some(ResultCode::ZeroAmount),
            position: 7,
            height: 3,
        };
        let mut output = Vec::new();
        let mut writer = HistoryWriter::new(&mut output).unwrap();
        for (row, result) in [(1, rejection), (0, TransferResult::PENDING)] {
            let ticket = Ticket { row, scheduled_us: 10, id };
            writer.add_transfer(FinishedTransfer { client: 0, ticket, finished_us: 20, result }).unwrap();
        }
        writer.finish_file().unwrap();
        let expected = format!(
            "row,id,sent_us,finished_us,status,reason,position,height\n\
             0,{id},10,,pending,,,\n1,{id},10,20,rejected,zero_amount,7,3\n"
        );
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
