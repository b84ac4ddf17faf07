package io.attestlog;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * One ledger operation. Each factory gives it a new id. Account ids are unsigned, and amounts are in minor units. Only
 * a transfer's and a hold's components are what their names say; read the other kinds through {@link #parameters}.
 *
 * @param linked ties the operation to the next, so that the group succeeds or fails as one
 * @param reference 16 bytes of the caller's, which are logged
 */
public record Operation(
        UUID id,
        long debit,
        long credit,
        long amount,
        UUID reference,
        int code,
        Kind kind,
        boolean linked,
        boolean upTo,
        UUID argument) {

    private static final UUID ZERO = new UUID(0, 0);
    /**
     * This instance is the {@code argument} of a decoded transfer whose amount is 2^63 or more, such as another client's
     * sweep. It tells that from a caller's negative amount, since a record has no private state.
     */
    private static final UUID UNSIGNED_AMOUNT_MARK = new UUID(0, 0);
    private static final Kind[] KINDS = Kind.values();
    private static final byte[] GENERATE_ID_REQUEST = new RequestWriter("generate_id").toBytes();

    public enum Kind {
        TRANSFER, OPEN_ACCOUNT, FREEZE, UNFREEZE, ADD_SIGNER, REVOKE_SIGNER, HOLD, CAPTURE, VOID, EXPIRE_HOLD,
        SET_LIMITS, SET_PERMISSIONS, RECORD_BATCH, SCHEDULE_EPOCH, ACTIVATE_EPOCH, CANCEL_EPOCH
    }

    public enum AccountKind { WALLET, ISSUER }

    public enum Direction { BOTH, DEBIT, CREDIT }

    public enum Permission { TRANSFER, DEBIT_ISSUER, FREEZE, ADMINISTER, LIMITS }

    public Operation {
        checkShort("code", code);
        Objects.requireNonNull(id, "id");
        Objects.requireNonNull(reference, "reference");
        Objects.requireNonNull(kind, "kind");
        Objects.requireNonNull(argument, "argument");
    }

    /** Returns a UUIDv7 with the cluster's time, once a client exists. By default it can enter the log for 60 s. */
    public static UUID generateId() {
        return ResponseReader.openResponse(Native.callFunction(GENERATE_ID_REQUEST)).readUuid();
    }

    public static Operation createTransfer(long debit, long credit, long amount) {
        return createTransfer(debit, credit, amount, false);
    }

    /** Moves as much of {@code maxAmount} as the payer has and the payee can take. */
    public static Operation createUpToTransfer(long debit, long credit, long maxAmount) {
        return createTransfer(debit, credit, maxAmount, true);
    }

    /** Reserves {@code amount} and moves nothing. The id of the logged operation is the hold's. */
    public static Operation createHold(long debit, long credit, long amount, Duration timeout) {
        if (timeout.getNano() != 0) {
            throw new IllegalArgumentException("timeout must be whole seconds, got " + timeout);
        }
        return createOperation(Kind.HOLD, "debit", formatId(debit), "credit", formatId(credit), "amount", amount,
                "timeout_seconds", timeout.getSeconds());
    }

    /** Moves all that is held. */
    public static Operation createCapture(UUID holdId) {
        return createOperation(Kind.CAPTURE, "hold_id", holdId);
    }

    /** Moves {@code amount} and releases the rest. */
    public static Operation createCapture(UUID holdId, long amount) {
        return createOperation(Kind.CAPTURE, "hold_id", holdId, "amount", amount);
    }

    public static Operation createVoid(UUID holdId) {
        return createOperation(Kind.VOID, "hold_id", holdId);
    }

    public static Operation createOpenAccount(long account, String currency, AccountKind kind) {
        return createOperation(
                Kind.OPEN_ACCOUNT, "account", formatId(account), "currency", currency, "account_kind", formatName(kind));
    }

    /** Replaces both limits. Null is the default of the account's kind. */
    public static Operation createSetLimits(long account, Long minBalance, Long maxBalance) {
        return createOperation(
                Kind.SET_LIMITS, "account", formatId(account), "min_balance", minBalance, "max_balance", maxBalance);
    }

    public static Operation createFreeze(long account, Direction direction) {
        return createOperation(Kind.FREEZE, "account", formatId(account), "direction", formatName(direction));
    }

    public static Operation createUnfreeze(long account, Direction direction) {
        return createOperation(Kind.UNFREEZE, "account", formatId(account), "direction", formatName(direction));
    }

    /** {@code publicKey} is in hex. */
    public static Operation createAddSigner(String publicKey, Set<Permission> permissions) {
        return createOperation(Kind.ADD_SIGNER, "public_key", publicKey, "permissions", combineBits(permissions));
    }

    public static Operation createSetPermissions(int signerIndex, Set<Permission> permissions) {
        return createOperation(Kind.SET_PERMISSIONS, "signer", signerIndex, "permissions", combineBits(permissions));
    }

    public static Operation createRevokeSigner(int signerIndex) {
        return createOperation(Kind.REVOKE_SIGNER, "signer", signerIndex);
    }

    /** Returns one line of text with every field of {@code operations}, which must form whole linked groups. */
    public static String serializeOperations(List<Operation> operations) {
        operations.forEach(Operation::checkAmount);
        RequestWriter request = new RequestWriter("serialize_operations");
        return request.writeList(operations, Operation::writeOperation).callFunction().readText();
    }

    /** The inverse of {@link #serializeOperations}, also for the text of the Rust and Python clients. */
    public static List<Operation> deserializeOperations(String text) {
        return new RequestWriter("deserialize_operations").writeText(text).callFunction().readList(Operation::readOperation);
    }

    public Operation withId(UUID id) {
        return new Operation(id, debit, credit, amount, reference, code, kind, linked, upTo, argument);
    }

    public Operation withLinked(boolean linked) {
        return new Operation(id, debit, credit, amount, reference, code, kind, linked, upTo, argument);
    }

    /** Throws for an operation that opens an account or adds a signer, as {@code withReference} does. */
    public Operation withCode(int code) {
        checkFreeField("code");
        return new Operation(id, debit, credit, amount, reference, code, kind, linked, upTo, argument);
    }

    public Operation withReference(UUID reference) {
        checkFreeField("reference");
        return new Operation(id, debit, credit, amount, reference, code, kind, linked, upTo, argument);
    }

    /** Takes up to 16 printable ASCII characters, 32 hexadecimal digits or a UUID, as the gateway does. */
    public Operation withReference(String reference) {
        return withReference(parseReference(reference));
    }

    static UUID parseReference(String text) {
        return new RequestWriter("parse_reference").writeText(text).callFunction().readUuid();
    }

    /** Returns what the operation asks for, as text, under the names of the HTTP API. */
    public Map<String, String> parameters() {
        RequestWriter request = new RequestWriter("describe_operation");
        writeOperation(request, this);
        Map<String, String> parameters = new LinkedHashMap<>();
        request.callFunction().readList(reader -> parameters.put(reader.readText(), reader.readText()));
        return parameters;
    }

    static void writeOperation(RequestWriter writer, Operation operation) {
        writer.writeUuid(operation.id).writeLong(operation.debit).writeLong(operation.credit);
        writer.writeLong(operation.amount).writeUuid(operation.reference).writeShort(operation.code);
        writer.writeByte(operation.kind.ordinal()).writeBoolean(operation.linked).writeBoolean(operation.upTo);
        writer.writeUuid(operation.argument);
    }

    static Operation readOperation(ResponseReader reader) {
        Operation operation = new Operation(reader.readUuid(), reader.readLong(), reader.readLong(), reader.readLong(),
                reader.readUuid(), reader.readShort(), KINDS[reader.readByte()], reader.readBoolean(),
                reader.readBoolean(), reader.readUuid());
        return operation.amount < 0 && operation.kind == Kind.TRANSFER ? operation.markUnsignedAmount() : operation;
    }

    private Operation markUnsignedAmount() {
        return new Operation(id, debit, credit, amount, reference, code, kind, linked, upTo, UNSIGNED_AMOUNT_MARK);
    }

    static int checkShort(String name, int value) {
        if (value < 0 || value > 0xffff) {
            throw new IllegalArgumentException(name + " must be from 0 to 65535, got " + value);
        }
        return value;
    }

    private static Operation createTransfer(long debit, long credit, long amount, boolean upTo) {
        return new Operation(generateId(), debit, credit, amount, ZERO, 0, Kind.TRANSFER, false, upTo, ZERO).checkAmount();
    }

    /** The ledger would read a negative amount as one above 2^63. The constructor must take those of logged entries. */
    Operation checkAmount() {
        boolean hasAmount = kind == Kind.TRANSFER || kind == Kind.HOLD || kind == Kind.CAPTURE;
        if (amount < 0 && hasAmount && argument != UNSIGNED_AMOUNT_MARK) {
            throw new IllegalArgumentException("amount must not be negative, got " + amount);
        }
        return this;
    }

    /** In the other kinds, {@code code} and {@code reference} encode the action, such as an account's kind. */
    private void checkFreeField(String name) {
        switch (kind) {
            case TRANSFER, HOLD, CAPTURE, VOID, FREEZE, UNFREEZE, SET_LIMITS, REVOKE_SIGNER, SET_PERMISSIONS -> { }
            default -> throw new IllegalArgumentException("an operation of kind " + kind + " takes no " + name);
        }
    }

    /** {@code fields} alternate between a name and its value, which is left out if it is null. */
    private static Operation createOperation(Kind kind, Object... fields) {
        Map<String, String> texts = new LinkedHashMap<>();
        for (int index = 0; index < fields.length; index += 2) {
            if (fields[index + 1] != null) {
                texts.put(fields[index].toString(), fields[index + 1].toString());
            }
        }
        RequestWriter request = new RequestWriter("create_operation").writeByte(kind.ordinal());
        request.writeList(texts.entrySet(), (writer, field) -> writer.writeText(field.getKey()).writeText(field.getValue()));
        return readOperation(request.callFunction());
    }

    private static String formatId(long account) {
        return Long.toUnsignedString(account);
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static int combineBits(Set<Permission> permissions) {
        return permissions.stream().mapToInt(permission -> 1 << permission.ordinal()).sum();
    }
}
