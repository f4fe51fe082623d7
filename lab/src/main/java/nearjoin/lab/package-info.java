/**
 * Tools for trials and measurements. They are packed as a jar of their own, which a node does not
 * load, and join the command line as a {@link nearjoin.cli.command.LabExtension}.
 */
package nearjoin.lab;
