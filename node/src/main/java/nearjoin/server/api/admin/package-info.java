/** The endpoints of members, voters, credentials, status, metrics and the trail. */
package nearjoin.server.api.admin;
