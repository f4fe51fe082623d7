package nearjoin.server.node.office;

import nearjoin.records.store.RecordStore;

/** The parts of a node that a hub does not have. */
public record OfficeRole(
    RecordStore store, OfficeInputs inputs, WriteGate gate, Acknowledgements acknowledgements) {}
