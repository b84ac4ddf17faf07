/** A client for the attestlog payment log that verifies every outcome, balance and block. */
module io.attestlog {
    exports io.attestlog;
}
