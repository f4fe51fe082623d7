/**
 * The audit trail: who changed the cluster, who read which record, and who was refused. Each node
 * keeps the calls that it answered, in plain files on both its disks. Nothing of it crosses a link
 * until it is asked for, and it holds ids but no record's text.
 */
package nearjoin.server.trail;
