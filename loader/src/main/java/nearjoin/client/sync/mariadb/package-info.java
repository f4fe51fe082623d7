/** The dialect of MariaDB and MySQL, and their binary log. */
@NullMarked
package nearjoin.client.sync.mariadb;

import org.jspecify.annotations.NullMarked;
