package io.attestlog;

/** What the ledger made of an entry. */
public enum Result {
    COMMITTED,
    DUPLICATE,
    OUT_OF_WINDOW,
    ZERO_AMOUNT,
    SAME_ACCOUNT,
    UNKNOWN_ACCOUNT,
    CURRENCY_MISMATCH,
    ACCOUNT_FROZEN,
    INSUFFICIENT_FUNDS,
    OVERFLOW,
    LINKED_FAILED,
    UNAUTHORIZED,
    ACCOUNT_EXISTS,
    SIGNER_EXISTS,
    UNKNOWN_SIGNER,
    CAPACITY_EXCEEDED,
    LAST_ADMINISTRATOR,
    NOT_FROZEN,
    DUPLICATE_KEY,
    UNKNOWN_HOLD,
    HOLD_EXPIRED,
    EXCEEDS_HOLD,
    BALANCE_LIMIT_EXCEEDED,
    BATCH_CONFLICT,
    INVALID_EPOCH_CONFIG,
    MISSING_APPROVAL,
    STALE_EPOCH,
    CHANGE_PENDING,
    NO_SCHEDULED_CHANGE,
    MEMBERS_NOT_READY;

    /** Returns false for the results that say nothing about whether the id moved money. */
    public boolean isOutcome() {
        return this != DUPLICATE && this != OUT_OF_WINDOW;
    }
}
