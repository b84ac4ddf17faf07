package io.attestlog;

/**
 * The base of this package's exceptions. None is an outcome: none shows that an id did not move money. An invalid
 * argument throws {@link IllegalArgumentException} before anything is sent.
 */
@SuppressWarnings("serial")
public class AttestlogException extends RuntimeException {
    AttestlogException(String message) {
        super(message);
    }

    /** Servers refused the request with a 4xx status that a retry does not change. This is not a proof. */
    public static final class Refused extends AttestlogException {
        private final int statusCode;

        Refused(String message, int statusCode) {
            super(message);
            this.statusCode = statusCode;
        }

        public int statusCode() {
            return statusCode;
        }
    }

    /** A read got no verified reply within the timeout. */
    public static final class Unavailable extends AttestlogException {
        Unavailable(String message) {
            super(message);
        }
    }

    /** A certified block contradicts what a follower has delivered: the cluster was restored from an older backup. */
    public static final class LogDiverged extends AttestlogException {
        LogDiverged(String message) {
            super(message);
        }
    }

    /** A proof is malformed, or does not prove what it claims. */
    public static class Verification extends AttestlogException {
        Verification(String message) {
            super(message);
        }
    }

    /** A proof is well formed, but keys that have since retired could have forged it. */
    public static final class Unconfirmed extends Verification {
        Unconfirmed(String message) {
            super(message);
        }
    }
}
