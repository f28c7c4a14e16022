// A client's TLS certificate, which the operator can renew while the client runs.
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { createSecureContext, type SecureContext } from "node:tls";

/** The file with a client's certificate and that certificate's key. */
export class CertificateFile {
  #contents: Buffer;
  #secureContext: SecureContext;

  constructor(
    private readonly path: string,
    private readonly authorityPem: string,
  ) {
    this.#contents = readFileSync(path);
    this.#secureContext = this.#createContext(this.#contents);
  }

  #createContext(contents: Buffer): SecureContext {
    return createSecureContext({ ca: this.authorityPem, cert: contents, key: contents, minVersion: "TLSv1.3" });
  }

  #isRenewal(contents: Buffer): boolean {
    const [current, candidate] = [new X509Certificate(this.#contents), new X509Certificate(contents)];
    return (
      getIdentity(candidate) === getIdentity(current) &&
      Date.parse(candidate.validTo) > Date.now() &&
      candidate.verify(new X509Certificate(this.authorityPem).publicKey)
    );
  }

  hasExpired(): boolean {
    return Date.parse(new X509Certificate(this.#contents).validTo) < Date.now();
  }

  /** Reads the file again. If it has become unreadable or invalid, or names another identity, the last valid certificate stays in use. */
  loadSecureContext(): SecureContext {
    try {
      const contents = readFileSync(this.path);
      if (!contents.equals(this.#contents) && this.#isRenewal(contents)) {
        this.#secureContext = this.#createContext(contents);
        this.#contents = contents;
      }
    } catch {
      // A copy over the file may be in progress. The next connection reads it again.
    }
    return this.#secureContext;
  }
}

/** Returns the subject without its serial number, which is the certificate's generation. */
function getIdentity({ subject }: X509Certificate): string {
  return subject.replace(/(^|\n)serialNumber=\d+/, "");
}
