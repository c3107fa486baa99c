// A receiver's secrets are issued once. The tab keeps them until it closes.

/** What this tab was given for an owner's key: {id, uuid, site, setup}, or some of them. */
export const issuedFor = (key) => JSON.parse(sessionStorage[`issued ${key}`] ?? "{}");

export function keepIssued(key, fields) {
  sessionStorage[`issued ${key}`] = JSON.stringify({ ...issuedFor(key), ...fields });
}
