// What the gateway that serves this page has last said of itself. That decides what some answers mean.

let own = { warnings: [] };

export function noteOwn(status) {
  own = status;
}

const warns = ({ warnings }, code) => warnings.some((warning) => warning.code === code);

export const isLeaf = () => Boolean(own.leaf);

// lacksHosts takes any gateway's status. One that is cut off has worse trouble.
export const lacksHosts = (status = own) =>
  !warns(status, "partitioned") && (warns(status, "no_host") || Boolean(status.leaf) && !status.leaf.hosts?.length);
