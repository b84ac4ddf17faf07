# An empty log page stated a height that had the entry

**Found by** the independent check of recorded requests at cf09303.

**How it showed.** A quarter of a gateway's empty pages under load had a `height` at or above that of the next entry.

**Cause.** The page took the server's height after its wait, which receipts raise while the block stream lags. A node had the same race, in a much shorter window.

**Fix.** An empty page states the last height whose block it has seen. That is at least the server's height when the request arrived, so heights still never decrease.

**Test.** `tests/cases/record/empty_log_page_states_later_height.py`.
