<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>nearjoin</groupId>
    <artifactId>nearjoin</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>nearjoin-signatures</artifactId>
  <description>The join by signatures, which is the default.</description>

  <dependencies>
    <dependency>
      <groupId>nearjoin</groupId>
      <artifactId>nearjoin-join</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>tests</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>nearjoin</groupId>
          <artifactId>nearjoin-core</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
