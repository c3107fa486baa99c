// A receiver's secrets are issued once. The tab keeps them until it closes.

import { Api } from "./api.js";

/** What this tab was given for an owner's key: {id, uuid, site, setup}, or some of them. */
export const issuedFor = (key) => JSON.parse(sessionStorage[`issued ${key}`] ?? "{}");

/** The same for every key, with that `key`. */
export const allIssued = () =>
  Object.keys(sessionStorage)
    .filter((name) => name.startsWith("issued "))
    .map((name) => ({ ...JSON.parse(sessionStorage[name]), key: name.slice("issued ".length) }));

export function keepIssued(key, fields) {
  sessionStorage[`issued ${key}`] = JSON.stringify({ ...issuedFor(key), ...fields });
}

/** It may have been replaced in another browser, or revoked. */
export const isDead = (uuid, gateways) =>
  new Api(uuid, gateways).request("receiver").then(() => false, ({ status }) => status === 401);

export const DEAD = "The UUID that this tab was given no longer works: it has been replaced or revoked.";
