package nearjoin.server.node.office;

import java.util.Map;
import nearjoin.records.store.Attachment;
import nearjoin.records.store.RecordStore;

/** The parts of a node that a hub does not have. */
public record OfficeRole(
    RecordStore store, OfficeInputs inputs, WriteGate gate, Acknowledgements acknowledgements) {

  /** For a backup. */
  public Map<Attachment, byte[]> attachments() {
    return Map.of(
        Attachment.SOURCES, inputs.sources().forBackup(),
        Attachment.LOSSES, gate.losses().forBackup());
  }
}
