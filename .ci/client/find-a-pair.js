import { Configuration, DefaultApi } from "../../target/client/generated";

/**
 * Writes one deed to two offices, and throws unless a run pairs them.
 * @param {string} secret
 * @param {Record<string, string>} offices each one's address, by its name
 */
export async function findAPair(secret, offices) {
  const at = (/** @type {string} */ office) =>
    new DefaultApi(new Configuration({ basePath: offices[office], accessToken: secret }));
  const modelRecord = { owner: "Renée Díaz", parcel: { street: "Elm", number: 14 } };
  await at("office-0000").putRecord({ office: "office-0000", id: "2019/7", modelRecord });
  const body = JSON.stringify({ id: "2019/7", ...modelRecord });
  await at("office-0001").writeRecords({ office: "office-0001", body });

  const voter = at("office-0000");
  const { run } = await voter.startRun({ startRunRequest: { deadlineSeconds: 300 } });
  if (run === undefined) {
    throw new Error("The run has no number.");
  }
  let state;
  do {
    ({ state } = await voter.getRun({ run, wait: 30 }));
  } while (state !== "complete" && state !== "failed");

  const pairs = await voter.getPairs({ run });
  if (!pairs.includes("office-0000,2019/7,office-0001,2019/7,4,4,1.0000")) {
    throw new Error(`The pair is missing from:\n${pairs}`);
  }
  console.log("A generated client has written two records, made a run and read their pair.");
}
